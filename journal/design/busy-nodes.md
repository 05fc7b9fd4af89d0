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
