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
| The input and output buffers of a 1 MiB scan, free in the glibc arena of each thread that had run one | 2 MB a thread; 27 MB free in all arenas | 14 threads read |
| Spare huge pages of the WAL writers and of direct reads | 14 MB | 3 for each shard, and 1 for each concurrent read |
| Pooled outputs of reads | 1 or 2 MB | 10 MB |
| The control group's recent deltas | 40 kB more each minute | 8,192 records, about an hour of the soak |

The last two explain the rise of allocated memory that we had taken for a leak.

## Changes

- Every large read, and not only a direct one, takes its buffers from pools that all threads share. They are mapped
  outside the heap, and the main thread unmaps those that stayed free for 2 s.
- An idle WAL writer keeps one huge page.
- `AlignedBuffer` aligns inside a plain allocation. Aligned allocations had already caused defect 15 of the check.
- The delta history is at most four times the metadata. With a factor of one, the creation of a large topic
  pushed its own deltas out, and the thousand-node test saw a snapshot sent to every node.

## Rejected

- **`MALLOC_ARENA_MAX=1`** saved 20 MB in one soak, but a shard would wait for a lock that a low-priority disk
  thread holds.
- **`malloc_trim`** does not shrink the top of a thread's arena, which is where those buffers were.
- **jemalloc** [lowered batched throughput](append-path.md#what-did-not-work) by 17 to 19%.
