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

## The shard count of four cores

I first meant to keep two shards, because one was saturated at 300,000/s. With the three changes above it is not. Shared machine, one run of 2 s each; a cell gives the nodes' cores, and the p50 in ms:

| Four cores a node | 25,000/s | 300,000/s | 400,000/s | Closed loop, five in flight | 500 records a request |
|---|---|---|---|---|---|
| 1.6.0, two shards | 5.1; 1.7 | 10.2; 7.6 | 10.4; 12.8 | 477,000/s | 2.85 million/s |
| The changes, two shards | 4.7; 1.2 | 10.5; 3.2 | 10.8; 6.9 | 483,000/s | 2.94 million/s |
| **The changes, one shard** | **3.9; 1.0** | **9.1; 3.2** | **9.8; 7.2** | 461,000/s | 2.79 million/s |

The first two cells of 1.6.0 are from a noisier period: in that of the other rows, two shards with only the interpolated search had 5.5; 1.1 and 10.1; 3.1. The generator used 11 of its 12 cores in the closed loop, and the disk limited the batches.

A new node with four or five cores therefore takes one shard. An existing node keeps its count. Two shards remain better near saturation, and for batches on a faster disk.

No way to make two shards cheap at 25,000/s was worth its latency:

| Two shards, sharing their cores with the generator | Cores | p50, ms |
|---|---|---|
| Unchanged | 4.6 | 1.4 |
| No frontend | 4.5 | 1.6 |
| And the admission pacer from 2,000 requests/s | 4.6 | 1.7 |
| And iterations at least 200 us apart | 4.2 | 2.2 |
| The same with 400 us | 3.7 | 2.9 |
| One shard and no frontend | 2.7 | 2.4 |

## Tried without gain

| Variant | Result |
|---|---|
| A cache of freed blocks of 1 to 32 KiB in each thread | `_int_malloc` stayed at 2.0%. Half of it walks the size lists of glibc's large bins. |
| No admission pacer | Twice as many entries, and no lower latency |
| Segment threads under `SCHED_BATCH` with slices of 1 ms | p50 of 7.0 against 3.2 ms, in a run in which the host took 0.5 cores |
| Huge pages for the heap | Within the noise |

A run of all variants on a quiet machine gave no figure, because its driver hung there.
