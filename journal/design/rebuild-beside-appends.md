# A rebuild beside appends

A rebuild at 200 MB/s should leave the append p99 within twice its undisturbed value. Release 1.2.2 missed that in
four of six runs of `rebuild`, and one run of release 1.2.1 had given 1.6 times. The load is 7,500 appends/s throughout.

Before the result of release 1.2.3, the runs are from busy hosts: 8-core virtual machines, or the reference machine beside builds.
Their undisturbed p99 moved between 1.2 and 46 ms, so only large effects show. They rebuild 400 to 1,000 MB.

## Wrong guesses

**Release 1.2.2 is a regression.** It is the opposite. In six alternating pairs on two 8-core machines, the p99 was
8.6 to 11.9 ms with release 1.2.1, and 4.6 to 7.6 ms with release 1.2.2.

**Two members have a worse tail than three.** With the node down and no rebuild, the median p99 of those 12 runs was
1.8 ms, against 2.4 ms with all three.

**It is only the shared disk.** Three separate machines could not decide this. Their tunnelled network gave an
undisturbed p99 of 27 to 32 ms, and a rebuild of 48 to 81 MB/s, at 0.9 to 1.3 times that p99 in four runs.
Two other measurements refute it. In a block trace on an 8-core machine, the device took 0.39 ms for a WAL write at
p99, against 0.23 ms before the rebuild, while the append p99 was 7.3 ms. And with all three nodes on tmpfs, the p99
was still 4.0 and 2.2 ms.

## Where appends waited

`perf` recorded block, scheduler and `epoll` events, and CPU samples inside each long event-loop iteration.

| When | p99 of a 100 ms window | Cause |
|---|---|---|
| The first chunks | 15 to 25 ms in most runs | Each donor's shard stopped for 5 to 10 ms, nearly without CPU samples, when the reads took their first huge pages. |
| Throughout | 2 to 5 ms | A donor's shard copied and checksummed each 1 MiB chunk into fresh pages. Its iterations rose from 0.16 to about 0.5 ms at p99. |
| The last 400 ms | 3 to 17 ms | The limiter served transfers in turn, so all 24 synced, installed a checkpoint and changed members together. |

On 8 cores, the case disturbs itself too. It starts `vrlog topic describe` ten times a second on the generator's two
CPUs, one of which takes the disk's interrupts, and the kernel thread that flushes a WAL write waits behind it. That
polling alone raised the p99 from 1.3 to 4.5 ms in one run. The experiments on tmpfs below read the node's log instead.
The case is unchanged.

## Designs

Commit `f33e1ca` has the prototypes, and `2a34005` removes them. Three were kept:

- **Small pages.** Reads beside appends use no huge page. Their steps of 128 KiB gain no bandwidth from one.
- **Encoding off the shard.** A worker thread builds the frame of a chunk.
- **Fewest remaining chunks first.** Transfers end one after another, and each finished group has three members again.
  The second reader saw that failing repairs could then starve a long transfer, so every eighth permit goes to the
  oldest waiter.

Two rounds on tmpfs, which removes the noise of other users of the disk:

| Variant | p99, ms | Window of the first chunks, ms |
|---|---|---|
| None | 4.0, 2.2 | 14.6, 6.4 |
| Small pages | 2.7, 1.9 | 2.5, 1.8 |
| Encoding off the shard | 2.9, 4.2 | 10.8, 14.2 |
| Fewest remaining chunks first | 3.4, 4.2 | 16.6, 7.0 |
| All three | 1.5, 2.6 | 1.8, 3.8 |

Only small pages have a clear gain there. On the disks of three 8-core machines, the order of transfers took the p99
from 15.0, 9.3 and 11.1 ms to 4.4, 4.2 and 9.3 ms, although the first machine also became quieter.
Encoding off the shard, together with the send limit below, took the
donors' time in iterations above 0.5 ms from 444, 337 and 1,142 ms to 267, 145 and 481 ms. That was before the
shared buffer pools of [memory-growth.md](../measurements/memory-growth.md), which avoid the fresh pages too.

Small pages cost a replay at 220 MB/s a tenth of a core: the nodes used 1.77 to 1.84 cores instead of 1.67 to 1.75, in
three alternating pairs. Its p99 did not change beyond the noise, and the peak memory fell by 3 to 5 MiB.

The first five of the rejected designs were measured with the polling on 8 cores, which could hide a small gain.

| Rejected | Result |
|---|---|
| Chunks of 256 KiB | No gain in p99: 9.2 and 14.6 ms against 8.1 and 17.7. The case's batches of 500 KB are the smallest chunk. |
| The same with two permits | 7.1 and 6.1 ms, but only 184 and 163 MB/s. |
| Disk threads in `SCHED_BATCH` or `SCHED_IDLE` | The first gave 4.5 and 5.4 ms against 3.6 and 5.6. The stall at the first chunks remained with the second. |
| No trimming of the heap | 4.8 and 6.1 ms in the same rounds. |
| One segment write at a time | 4.6 and 4.5 ms in the same rounds. |
| Write-back in steps of 128 KiB (`5da953b`, removed by `b2dc0a3`) | The median window was 3.4 and 8.6 ms against 3.4 and 2.9. |
| Filling the new WAL in steps of 256 KiB | Most windows of the fill fell to about 1.6 ms from 2 or more, but it took 0.1 to 0.2 s longer. It helps only nodes that share a disk. |
| Sending 256 KiB of a chunk in an iteration (`92f8879`, removed by `ddd6c22`) | Not measured by itself. It would slow a transfer from a donor with long iterations. |

## Paced write-back stays

It had shown [no gain](segment-writes.md) for appends alone, so I expected to remove it. A rebuild needs it. Without
it, each log's sync writes 8 MiB at once, and the median window was 7.2 ms, between runs with 3.4 and 2.9 ms, on the
reference machine with its CPUs kept from halting. On an 8-core machine, it was 4.4 and 4.7 ms against 3.0 and 4.5.

## Result: still missed

Six alternating runs of the unchanged case on the idle reference machine:

| Release | Append p99, ms | Relative to undisturbed |
|---|---|---|
| 1.2.2 | 6.5, 6.3, 6.0, 2.9, 2.2, 5.3 | 2.9, 5.4, 2.5, 2.2, 1.2, 2.5 |
| 1.2.3 | 4.7, 4.3, 4.4, 1.5, 6.0, 3.1 | 2.3, 3.0, 2.1, 1.1, 3.1, 3.4 |

The p99 fell in five pairs, and the median ratio did not. No hardware bound was found. A quarter of an hour later, fio
read 128 KiB and wrote 512 KiB at a time, directly and at 230 MiB/s each, beside the same appends. Five rounds of 2 s gave
a p99 of 1.0 to 1.4 ms, and ratios of 0.5 to 1.4. What the rebuild adds to that is not attributed. Untried: importing
without the page cache, and smaller chunks on data with small batches.

Release 1.2.3 is slower than 1.2.2 in other measurements, which came after the code was final and were not bisected:

| Measurement | 1.2.2 | 1.2.3 |
|---|---|---|
| Append p99 beside a replay at 220 MB/s, alternating, ms | 1.5, 1.8, 1.9 | 2.2, 2.1, 2.6 |
| `vrlog consume`, alternating, million lines a second | 3.3 | 2.4, 2.2 |
| Metadata for 10,000 partitions at p50, alternating, ms | 0.29 | 0.44, 0.59 |
| Append p99 with 10,000 partitions, one run each at different times, ms | 27 | 89 |

Small pages are a suspect for the first row, because their own comparison above had too much noise to show 0.6 ms.
The buffer pools and the handling of stalled consumers changed in the same release.

## After release 1.2.3

The second row came from [glibc's heap thresholds](../measurements/memory-growth.md#the-pools-hid-large-allocations-from-glibc), and the
third is gone with them too. The last row was not measured again. Commit `b20ab12` has further prototypes, and `9f99687`
removes them. The host was noisy, so cells give the median p99 of a run's 100 ms windows, in ms. The first two columns are
one run each, with the CPUs kept from halting, and are read from its timeline. The others are three alternating runs.

| Variant | Replay | Rebuild | Replay | Rebuild |
|---|---|---|---|---|
| Release 1.2.3 | 3.0 | 2.8 | 2.8 (2.6 to 5.8) | 4.2 (3.0 to 6.0) |
| Heap thresholds | 2.4 | 2.6 | | |
| And disk threads in `SCHED_BATCH` | 2.4 | 6 | | |
| Heap thresholds and huge pages (chosen) | 1.9 | 2.9 | 2.8 (2.5 to 3.5) | 3.4 (2.8 to 4.3) |
| And 128 KiB of a chunk sent in an iteration | | | 2.4 (2.1 to 2.8) | 2.6 (2.3 to 11) |

The evidence for huge pages is weak: that one run, and release 1.2.2, which had them. The mapping thread now touches a
new huge page. We suspect that the stall above came from a fault inside the direct read, which holds the process's mapping
lock, but did not trace it. The send limit looks promising. We left it out because it slows a transfer from a saturated
donor, which we had not measured.

Three runs each of `79e6401` separate the costs, on 12 CPUs kept from halting. The middle column has one node down and
the case's polling, but no rebuild.

| Data directories | Undisturbed | Two members | Rebuild |
|---|---|---|---|
| All on tmpfs | 0.87 (0.56 to 0.88) | 1.09 (0.99 to 1.12) | 1.38 (1.14 to 1.63) |
| All on the disk | 1.39 (1.01 to 1.77) | 1.58 (1.12 to 1.95) | 2.69 (2.59 to 3.55) |
| The donors on the disk, the wiped node on tmpfs | 1.36 (0.95 to 1.57) | 1.89 (1.41 to 3.13) | 2.16 (1.89 to 9.41) |

The disk is the largest part, and the last row suggests that it is the wiped node's writes. fio's direct writes
disturbed appends less, so importing without the page cache is the next design to try.

Five runs of the unchanged case then gave a p99 of 6.9, 2.2, 3.8, 68 and 36 ms. We have no trace of the last two. The
host withheld almost no CPU, but its disk was slow in the following minutes: the baseline's batches reached 1.7 to
2.2 M/s instead of 3.0. Huge pages are not excluded as their cause.
