# Bug 418: resident memory grows for an hour (open; no leak found)

- **Found by** the soaks of 1.2.3, and again by an independent test: a node that never restarted grew from 67 to 95 MB of RSS in an hour.
- **Method:** Five nodes with two shards ran under client load, with the events below. Two never restarted. One of them ran under heaptrack,
  from which each allocation site's lowest live size in each interval was taken. The other logged `mallinfo2` every 5 s.

| | Default cache | `entry_cache_size` of 256 KiB | The same, with peers rolling to 1.4.0 and back |
|---|---|---|---|
| Minutes | 7 | 16 | 11 |
| Peer restarts; rolls; finalizes | 197; 0; 0 | 495; 0; 0 | 108; 108; 8 |
| Moves; created and purged topics | 687; 1,018 | 1,730; 2,895 | 1,242; 2,311 |
| Connections with new client IDs; runs of `cluster verify` | 7,189; 125 | 18,520; 328 | 13,287; 241 |
| Live heap by heaptrack, MiB | 7.4 at first, then 13 to 24 | 4.0 in minute 3, 4.9 at the end | 3.8 in minute 3, 4.0 at the end |
| In use by `mallinfo2`, MiB | 18 to 30 after 2 minutes | 6.9 in minute 2, 9.9 at the end | 7.7 in minute 2, 7.7 at the end |
| Free in the allocator's arenas, MiB | up to 35 | 10 in minute 2, 17 at the end | 11 in minute 2, 15 at the end |

In the second run the traced node was the control primary for the last 6 minutes.

- **Cause:** The sites that grew most have limits, which take long to reach:
  - the entry cache, 16 MiB for each shard, which is most of the first run's live heap. The test used that default, and the soak uses 256 KiB;
  - `TopicNameHistory`, with 4,096 unused names (0.4 MiB here), and `Lineage`, with 512 view starts for each replica (0.2 MiB);
  - `OriginTable`, with 1,024 client IDs for each partition, or 65,536 on its primary (0.5 MiB).

  The rest is memory that is free, but that the C library keeps for the node's 56 threads. It grew ever more slowly.
  `malloc_trim` on an idle node returned only 2.4 and 3.9 MiB.
- **Fix:** None. Fewer arenas or a lower trim threshold might return more, and would add lock contention or page faults to appends. Neither was tried.
- **Open:** The soak limits resident memory, and has not run for an hour since 1.2.3. These runs had no TLS, consumer group rebalance or disk fault,
  and would not show a leak of a few bytes for each event.

## Inodes

The test's restarted nodes also gained inodes. Some were [leaked](bug-528-orphaned-saved-pages.md), and some were
[archives](bug-529-archives-accumulate.md). Each boot also starts a new segment in every partition that is then written, and it stays until it expires.
