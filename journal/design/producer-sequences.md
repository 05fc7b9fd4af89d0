# When a partition reports a sequence error

## Problem

OUT_OF_ORDER_SEQUENCE_NUMBER is fatal for librdkafka, and makes other clients start a new epoch, which
defeats deduplication. Kafka's rules send it in four cases where the client did nothing wrong. Each
has a test in `tests/unit/partition/append_test.cpp`.

1. **A deposed primary** sees a gap that its successor has filled. Every batch that is neither next
   nor a committed duplicate therefore waits for a barrier entry. The same wait answers duplicates of
   uncommitted batches, so the primary needs no second window for them: only a count and the next
   sequence.
2. **The second batch of a new producer overtakes the first**, and is accepted because the producer is
   unknown. Always requiring sequence 0 would stall producers that expired, or whose topic was
   recreated. See [Unknown producers](#unknown-producers).
3. **A full disk** refuses a batch, and has space again for its successor. The primary remembers the
   refusal and gives the successors a retriable error too.
4. **A batch overtakes the retry of its predecessor** after a failover. We had assumed that a client
   never does this. The `rack-loss` benchmark showed librdkafka 2.0.2 doing it on a loaded machine:
   sequences 3192 to 3209 failed on the connection to the killed leader, and 1 ms later the new leader
   answered sequence 3210 with this error, which failed 1,657 appends. librdkafka waits for a
   partition's requests to end before it uses a new leader, but the old leader's thread lowers the count
   before it queues the retry (`rd_kafka_msgbatch_handle_Produce_result`), which is the likely cause. A
   gap is now retriable until it has lasted 30 s. A fixed number of refusals would not cover a thread
   that is descheduled for longer, and refusing for ever would hide a real gap from the clients that
   recover by starting an epoch.

## Unknown producers

Until 1.2.4 the partition refused such a batch once and accepted it when it returned, because clients retry
their oldest batch first. Case 4 had already shown that they do not always, and the first batch then got a fatal
error (defect B6).

| Option | Result |
|---|---|
| `UNKNOWN_PRODUCER_ID` | Fatal for kafkajs, and for librdkafka after any retry. |
| Never accept | A producer that expired, or whose topic was recreated, stalls for good. |
| Wait 30 s, as for any gap | Right, but a daily job would wait 30 s every day. |
| 30 s, or 250 ms where there is evidence of earlier batches | Chosen. sarama gives up after three retries of 100 ms. |

The evidence for expiry is the highest expired ID of each node's block, replicated from format 4. A new producer's ID
is above it. Before format 4 it is only that the partition is a day old. The evidence for a recreated topic is that
this process saw the name with another ID, and counts for the topic's first hour. Missing evidence costs 30 s once,
never order.

## Many short-lived producers

At 100,000 producers the primary used to refuse new ones, silently (defect F5).

| Option | Result |
|---|---|
| Evict the least recent | Its retry is stored twice. |
| Evict into ranges of IDs, and refuse those | An idle long-lived producer inside a range stalls, and no retry gets its offset. |
| Search the segments for an evicted producer | Exact, but a scan for each miss, and retention removes the evidence. |
| Store idle producers compactly | Chosen. It changes no replicated byte, so it applies before a finalize. |

An active producer takes a hash slot of 192 bytes. After every 50,000 activations the idle ones move to a B-tree, with
64 bytes for a producer of one batch. Exact deduplication in bounded memory needs some limit on the rate of new
producers. It is now about a million in 15 minutes on one partition, and `cluster status` and the log report it.

Three local nodes on a busy machine served 1,243,600 producers of one batch each before they refused one. The primary's resident
memory rose from 20 MB to 170 MB, with a peak of 248 MB, and the longest request took 250 to 350 ms, probably for a snapshot.
Retries of the first and of the 500,000th producer returned their offsets.
