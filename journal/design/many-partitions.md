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

## Checkpoints

Eight-second runs hid the real limit. With three pinned nodes and 10,000 partitions, a 35 s run was
steady for 22 s and then collapsed, when the WAL had made its first lap.

The ring advances by about 4.3 MB/s, and each group took a checkpoint every three eighths of it: by
arithmetic about 900 a second on each node, plus 166 periodic ones. They came in bursts of 1,250. A
checkpoint passes through the bulk threads twice, so a burst did all its segment syncs before it
finished any, and a full ring requested every group at once. (Padding had moved the head faster still,
which is why the WAL spaces its writes when hundreds of groups are active.)

| Option | Result |
|---|---|
| Write the checkpoint without a rename | A script with the same system calls and 12 writers: 1,100-1,500 a second, against 1,110-1,270. Not built. |
| Reuse the previous checkpoint file | 1,360-1,640 a second. Not built: too little, and it adds a stored file. |
| One `syncfs` for many checkpoints | Not measured. It waits for other programs' data, and reports errors only since Linux 5.8. |
| Transparent huge pages for the heap | No gain: p50 9.3 ms against 8.8 ms. The guess was that TLB misses dominate. |
| Rotation | Chosen. |

In rotation, the head's position decides whose turn it is, so the rate is even and each group's period
can be three quarters of the capacity. Neighbouring record slots finish together, and their states share
one write of the table. Any checkpoint now postpones the periodic one. In the same commit, small blocks
may fill three quarters of the write buffer: at one quarter, each append had become a file write.
These parts were not measured separately. [One scheduler](checkpoint-schedule.md) has since replaced the rotation.

| Beside other work on the disk | Before | After |
|---|---|---|
| 10,000 partitions at 7,500/s, one run: p50; p99 | 24 ms; 23 s | 8.8 ms; 59 ms |
| Its view changes on one node | 254 | 0 |
| 600 partitions, closed loop of 100-record batches, two runs: appends/s | 329,000 and 379,000 | 630,000 and 765,000 |
| Its p99 | 1,475 and 541 ms | 260 and 221 ms |

## Rebuild

A wiped node with 10,000 small replicas had refilled 5,975 after 28 s. Its learners make each event-loop
iteration long, and the limiter granted one of four permits in each. With one more permit for each 128
waiting transfers, all were in sync after 18 s (one run each).

## What remains

At 10,000 partitions the shard is 66% busy even without a consumer or checkpoints, and its profile is
flat. A Fetch still decodes and encodes every partition that it names, which takes about a fifth of the
node's CPU. Ticks and heartbeats take an eighth, in stalls of up to 8 ms.
