# Many partitions with a tailing consumer

Three unpinned nodes, 7,500 offered appends/s, one tailing consumer, 8 s runs on a 32-vCPU guest with
a load average of 80 to 280. The figures compare designs and are not benchmark results. CPU is that
of all nodes per offered append, so it understates the cost of a run that fell behind.

## Causes and changes

1. Each Fetch sent two routed requests for every partition. Waits now outlive their Fetch
   (`FetchWaits`), so an unchanged partition costs one lookup.
2. A route with a long poll ran a timer every 50 ms. It now stops.
3. The tick scanned every slot for cache sizes and problems; tree iteration was 11% of the profile.
4. An overloaded shard kept all replicas active and sent all their heartbeats every 100 ms. Send
   queues reached 64 MiB, connections were reset and views changed. A period now visits 1,000 replicas.

| Partitions | Build | CPU, us | Appends/s | p50, ms |
|---|---|---|---|---|
| 24 | Before; all changes, run concurrently | 116; 118 | 7,530; 7,503 | 17; 17 |
| 1,000 | Before, three runs | 188-206 | 5,555-6,341 | 520-1,327 |
| 1,000 | 1 and 2 | 168 | 7,495 | 55 |
| 1,000 | Before; all changes, run concurrently | 229; 185 | 6,498; 7,103 | 430; 311 |
| 10,000 | Before | 372 | 0 | Failed |
| 10,000 | 1 to 3 | | | Abandoned after 23,332 view changes |
| 10,000 | 1 to 4 | 291 | 4,723 | 3,342, no storm of view changes |
| 10,000 | 1 to 4, mimalloc preloaded (not adopted) | 293 | 5,059 | 2,556 |

Changes 1, 2 and 3 were not measured separately. The expected gain at 24 partitions did not appear.

## What remains

At 10,000 partitions, the bulk I/O threads take 28% of a node's CPU. `ShardStore::reclaim_space` scans
every replica after each checkpoint, and `FormatLevels::poll_shards` for each node report. A Fetch
still decodes and encodes every partition that it names.
