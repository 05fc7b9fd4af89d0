# The append path

## Problem

The [baseline](../measurements/baseline.md) took 418 us of CPU for each append at 7,500 appends/s; the target is 150.
In a profile, 84% of the samples were in system calls, mostly sleeping and waking. At that rate nearly
every append travels alone, so each hop between threads, and each WAL, is paid in full.

## Experiments

These ran on three 8-vCPU guests, one 3 s run on each, with two cores for each node and two for the
generator. Cells give the range over the guests.

| Shards | WAL writes | CPU for each append, us | p50, ms |
|---|---|---|---|
| 2 | Writer threads (the baseline) | 382 to 406 | 0.94 to 1.01 |
| 2 | io_uring | 309 to 346 | 0.90 to 0.93 |
| 1 | Writer threads | 259 to 272 | 0.78 to 1.98 |
| 1 | io_uring (chosen) | 183 to 210 | 0.66 to 0.86 |
| 1 | Kernel AIO | 176 to 202 | 0.64 to 0.71 |

- **One shard** saves about 120 us, because one WAL and one connection for each peer batch more.
- **io_uring** saves about 65 us. Kernel AIO is slightly cheaper, but delays failover
  ([durable-write-path.md](durable-write-path.md)).
- **A frontend thread.** One shard alone leaves the second core idle at peak, so connections beyond 64 go
  to a thread that hosts no replica. On the reference set-up (closed loop, medians of three runs) one
  shard reached 397,000 appends/s, one shard with a frontend 727,000, and two shards 750,000. At 7,500
  appends/s they took 234, 239 and 364 us. Two shards remain better for large batches: 3.12 M records/s
  at p99 36 ms, against 2.84 M at 133 ms.
- **XXH3** was 18% of a batched profile. For 60 KB it hashes 14.7 GB/s at `-O2`, 26.0 at `-O3` and
  43.1 with AVX2, which is now used. Its gain on the whole path was not measured by itself.
- **Releasing the page cache.** Allocating pages for segment writes was 32% of that profile, so synced
  bytes older than `page_cache_window` are now dropped. Batched throughput was 1 to 12% higher in three
  pairs of runs, which is within their spread. The one-shard figure above also ran without it.

## What did not work

- **A majority first** (commit `dc58cfd`, since removed). Prepares for the spare backup were held for
  1 or 2 ms, to share a send and a write. With io_uring, CPU went from 191-214 us to 188-203 and 172-205.
  The WAL already batches, the saving is near the noise, and a commit then waits for the slower of two
  disks. The experiment chose the majority by node ID, not by measured speed.
- **jemalloc and mimalloc** made no consistent difference for single records. jemalloc lowered batched
  throughput by 17 to 19%.
- **Reading 32 connections an iteration instead of 128** gave no consistent gain here. It did later, in an
  open loop ([client-scheduling.md](client-scheduling.md)).
- **Ignoring input during a WAL write** (commit `7c9e5c3`, since removed), to wake once for each write.
  In one run each, CPU went from 238 to 205 us and p50 from 0.83 to 1.2 ms. With the wait limited to
  150 us they were 225 us and 1.1 ms.
- **Overlapping small WAL writes** in a cluster: p50 0.78 ms and 239 us, against 0.69 to 0.75 ms and
  225 to 228 us in two unchanged runs.
- **Smaller changes** beside those two runs, one run each. None came near either target:
  `IORING_SETUP_COOP_TASKRUN` 0.72 ms and 226 us, pinned loops 0.69 and 219, Reno 0.68 and 217, a heap
  that grows in steps of 16 MiB 0.69 and 220, and the same with huge pages 0.71 and 214.

## What bounds it now

- At 7,500 appends/s about 70% of the CPU is in the kernel. `send` is 31% of the profile, `epoll_wait`
  19% and submitting the write 15%. An append takes up to six sends, and most wake an idle virtual CPU.
  The consumer accounts for about 30 us.
- At peak the nodes use 5.3 of their 6 cores. A receive and a send cost about 10 us together
  ([event-loop.md](event-loop.md)), and at most five requests share them.
- Batches are written twice, to the WAL and to a segment, so the disk is the limit.
  [segment-writes.md](segment-writes.md) compares direct segment writes and writing them once.
