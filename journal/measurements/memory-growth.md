# Memory that rose for hours

## Problem

In the [soaks](independent-check.md) of release 1.2.2, the memory of the node that never restarts rose by 3 to 15 MB
from the second quarter of an hour to the last. `mallinfo2` showed growth in both allocated and free memory.

## Finding the cause

We suspected a leak. We linked an `operator new` that counts live bytes for each call stack, and compared its
tables through two soaks of 13 minutes. No stack leaked. Several bounded stores only ever grew, each by a step when
a rare combination of faults set a new maximum.

| Store | Seen | Bound |
|---|---|---|
| The input and output buffers of a 1 MiB scan, free in the glibc arena of each thread that had run one | 2 MB a thread; 27 MB free in all arenas | One for each disk thread |
| Spare huge pages of the WAL writers and of direct reads | 14 MB | 3 for each shard, and 1 for each concurrent read |
| Pooled outputs of reads | 1 or 2 MB | 10 MB |
| The control group's recent deltas | 40 kB more each minute | 8,192 records |

The last two explain the rise of allocated memory that we had taken for a leak.

## Designs

Anonymous memory of the measured node in the mixed soak of seed 201, on a 4-core guest, one run each:

| Design | Memory, MB |
|---|---|
| Release 1.2.2 | 43, 48, 55 and 63 by quarter of an hour |
| Pools for the buffers of large segment reads (`5d36ff5`) | 30 to 38 in the 5th to 8th minute, and 32 to 42 in the 14th to 17th |
| Pools for every buffer of 128 KiB or more (`f7d192e`, chosen) | 24 to 31 from the 5th to the 15th minute, without a trend |

The first design left 1.1 to 1.6 MB free at the top of seven arenas, from other large allocations. In the second, no
worker's arena exceeded 0.3 MB. Its pools have four sizes for each doubling, are mapped outside the heap and are shared by
all threads. The main thread unmaps the buffers that stayed free for 2 s, so memory also falls. In four alternating runs
beside builds, `batched` gave 2.67 M/s (2.38 to 2.99) against 2.54 (2.23 to 2.73) for release 1.2.2.
[fault-runs.md](fault-runs.md#the-soak) has the hour-long runs. They ended about 20 MB lower, but those with mixed releases
still rose by 5 to 10 MB, so the problem is not solved. Our profiles were too short to cover that rise.

Both designs include three smaller changes, which we did not measure separately:

- An idle WAL writer keeps one huge page.
- `AlignedBuffer` aligns inside a plain allocation. Aligned allocations had already caused defect 15 of the check.
- The delta history is at most four times the metadata. With a factor of one, the creation of a large topic
  pushed its own deltas out, and the thousand-node test saw a node receive a second snapshot.

The pools at first kept 32 MiB each, and then 64 MiB together. A request that grew to 30 MiB left every smaller buffer
behind in them, and the test that limits a node's address space failed. They now keep 32 MiB together, and are emptied
before an allocation above 16 MiB.

The arenas of the event loops still keep their peak of small allocations, 1 to 4 MB each in the soak. While a node waits
for its restart permit, the main thread releases nothing.

One soak with TLS and SASL still rose from 28 to 42 MB in its 14 minutes, so we profiled 13 minutes of that seed too.
OpenSSL held 1.8 MB throughout, and `operator new` 3.3 to 3.8 MB. glibc counted a further 2.2 MB as allocated at first and
3.2 MB at last. That is probably the filling of its per-thread caches, which hold at most 240 kB for each of 41 threads.

## The pools hid large allocations from glibc

In release 1.2.3, `vrlog consume` ran at 2.0 million lines a second, against 3.8 in 1.2.2. glibc raises its thresholds for
mapping and trimming when a mapped allocation is freed, and it no longer saw the largest ones. With the thresholds set to
4 and 8 MiB through `GLIBC_TUNABLES`, the same binary reached 3.7 million (one run each). `062597c` sets them at start.
In two alternating runs it reached 3.0 and 3.2 million against 2.7 for release 1.2.2, and Metadata for 10,000 partitions
took 0.28 and 0.34 ms against 0.25 and 0.34. We had compared only `batched` before releasing the pools.

## Rejected

- **`MALLOC_ARENA_MAX=1`** saved 20 MB in one soak, but a shard would wait for a lock that a low-priority disk
  thread holds.
- **`malloc_trim`** does not shrink the top of a thread's arena, which is where those buffers were.
- **jemalloc** [lowered batched throughput](../design/append-path.md#what-did-not-work) by 17 to 19%.
