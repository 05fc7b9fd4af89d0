# Which partitions a Fetch reads

## Problem

A Fetch asks its partitions concurrently, and release 1.2.4 filled the response in the order of their replies. A batch
that was uncached, remote or larger than the remaining space lost to every busy partition (E1). Each read reserved
4 KiB for each unread record, so with 50 kB records too many reads started and most were discarded (E2).

Reading the code showed a third case: records were held for only 20 ms for a partition that had not reported its
offsets, so a partition more than 20 ms away was never served beside a busy one.

## Options

1. **Read the partitions one after another**, as Kafka does. Exact, but each forwarded partition adds a round trip.
   Not built.
2. **Have the partition report its unread bytes.** It needs a new format, and an index lookup for the first batch's size.
   Not built.
3. **Reserve `partition_max_bytes` for every read.** Only 8 reads would run at once, however small, and it is no bound
   when batches exceed that limit. Not built.
4. **Measure on the connection** (chosen). `FetchHistory` keeps each topic's record and batch size, and the latency of
   the previous queries. The first reads of a topic reserve 1 MiB. Reads start in request order once all offsets are known,
   and the response is trimmed in request order, so the first partition with records displaces later ones.

## Measurements

Three nodes on one loaded machine, one run each. The new build was unoptimized.

| | 1.2.4 | Now |
|---|---|---|
| Fetches of 100 that return an uncached 1 MB batch beside five partitions with records, at 512 KiB | 1 | 100 |
| Bytes read (`rchar`) for each byte that librdkafka consumed: 200 partitions, 20 records of 50 kB each | 8.06 | 1.00 |

## A wrong guess

`KeepsSlowConsumersWhileAnotherWaits` then failed, and I suspected that equal response sizes looked like a stall. A trace
showed that its clients had really not read for 400 ms: they share the broker's simulated loop, and one of their 10 µs
windows ended before the loop ran. The test now waits until they have read once.
