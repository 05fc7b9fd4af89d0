# Busy nodes

[The measurements](../measurements/busy-nodes.md) show that a shard's CPU decides the latency of `four-cores`, because an append waits for six of its iterations.

## Producer rows

Every replica updates the producer's row for each batch. With 1,344 producers on each of 24 partitions, the rows exceed the L2 cache, and that update was the largest function of a shard.
Shares of one node's samples at 150,000 appends/s on two cores (shared machine, one profile each):

| Variant | % |
|---|---|
| Binary search, one batch after another | 8.3 |
| Before an entry is applied, 16 binary searches in lockstep | 6.6. The later search probes other cache lines, and misses again. |
| A search that starts at an interpolated index | 7.1 |
| **The same, with the chunks, rows and windows of 16 batches prefetched in stages** | **4.4** |

It needs no memory, and changes no state. Keys that are not evenly spaced take at most twice the comparisons of a binary search.

## Clients on a saturated shard

| Variant | Result (shared machine, one run each) | Kept |
|---|---|---|
| A shard's load counts 0.2 or 0.3 more | No gain beyond the noise | No |
| Moves in proportion to the client part of the load, for every loop | The loads oscillated between 0.3 and 9, and 5,100 to 8,000 connections moved each second | No |
| **The wait of clients counts only on a loop without idle time; only shards move faster, and only into spare utilization** | At 300,000/s, frontends went from 0.72 to 0.82 busy. On two cores, `capacity` went from 534,000 to 586,000/s, with the producer rows. | Yes |
| **All unneeded frontends stop together** | At 25,000/s with two shards, 5.5 cores became 4.7 and 5.3 in two runs. | Yes |

It costs more moves: 1,200 to 1,700 a second on three saturated nodes of two cores, against 400. A move delays one connection for one append.

## Copies of larger WAL writes

A write above 32 KiB waited for an end block. [An earlier trial](single-records.md#the-kept-code) of copies up to the size of the copy area looked only at the clients' latency, and found no gain beyond its spread.
Timestamps around the WAL show one: at 300,000/s an entry spent 3.2 ms there without the larger copies, and 2.2 ms with them (shared machine, one run each). The p50 went from 7.0 to 5.6 ms.

A node that writes 32 to 128 KiB a round now writes those bytes twice, and encoding the copies takes about 1% of its CPU. Large batches exceed the area, and are written once as before.
A boot does not know the limit, so 1.6.0 reads these copies after a rollback.
