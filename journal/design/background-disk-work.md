# Replay and deletion beside appends

A replay should leave the append p99 within twice its undisturbed value, and deletion should not show in it.
The figures are from the reference
set-up on an otherwise idle machine, at 7,500 appends/s. Beside builds, the undisturbed p99 alone was 7 to
21 ms, and three series of experiments there were worthless.

## Deletion

The file system is mounted with `discard`, and WAL writes wait behind the discards. Unlinking 3 GB at once
stalled appends for 133 ms, so an unlinked file is truncated in steps. One run each, deleting 1.5 GB:

| Step of each node | Rate | p99, against 1.2 ms undisturbed | Longest stall |
|---|---|---|---|
| 2 MiB every 10 ms | 200 MB/s | 9.5 ms | 44 ms |
| 256 KiB every 2 ms | 130 MB/s | 16.6 ms | 52 ms |
| 512 KiB every 10 ms | 50 MB/s | 2.0 ms | 48 ms |
| 1 MiB every 20 ms (release 1.2.1) | 50 MB/s | 2.1 ms | 21 ms |

The guess that smaller steps suffice was wrong: only a lower rate helped. A fleet node deletes about
1 MB/s. The step grows with the backlog, so a faster node keeps up and pays in latency. In three runs of
release 1.2.1, deletion still raised the p99 by 1.5 to 1.6 times.

A truncation took at least 0.44 ms for 16 KiB, 0.74 ms for 1 MiB and 15 ms for 64 MiB. So 3 GB occupy the
device for 0.7 s or more at any step size, which is 3% of 22 s. To stay out of the p99, they must be spread
over minutes. Three threads truncated their own files beside the load, two runs of 3 s each:

| Step | Rate of each thread | p99, ms |
|---|---|---|
| None | | 1.44, 1.31 |
| 1 MiB | 48 MiB/s | 1.87, 43 |
| 4 MiB | 8 MiB/s | 2.46, 1.68 |
| 1 MiB | 8 MiB/s | 1.87, 1.42 |
| 256 KiB | 8 MiB/s | 1.23, 1.42 |

Small steps do help once the rate is low. Release 1.2.2 frees 256 KiB at a time, at the rate that clears
the backlog in two minutes. The cost is that much withheld space. Reusing segment files was not built: it
does nothing for a deletion that no appends follow, and it would keep expired records on the disk.
The first three runs of `deletion` afterwards gave no figure, because the case waited only 120 s. The next three
gave 1.01, 0.88 and 0.91 times the undisturbed p99, which was itself 1.9 to 4.7 ms on a loaded host.

## Replay in release 1.2.1

A consumer that averages 220 MB/s fetches 8 MiB from each node at full speed, and then pauses. Prototypes
against each effect of that burst, two runs each, with an undisturbed p99 of 1.5 and 1.6 ms:

| Prototype | p99, ms | Unthrottled read of 1 GB, s |
|---|---|---|
| None | 6.8, 6.5 | 0.55, 0.59 |
| A: read threads in `SCHED_IDLE` | 5.8, 4.7 | 0.57, 0.56 |
| B: one device read at a time | 5.3, 4.3 | 0.85, 0.86 |
| C: at most 256 KiB sent in one event-loop iteration | 6.1, 5.5 | 0.61, 0.59 |
| B and C | 4.8, 4.8 | 0.99, 0.80 |
| A and C | 6.3, 4.2 | 0.67, 0.55 |
| A, B and C | 3.5, 4.2 | 1.01, 0.89 |

None was kept. No combination meets the target, B costs a third of the read bandwidth, and A can starve
consumers on a busy node. The burst also raises the generator's own lateness from 0.2 to about 1 ms at p99.

Shrinking the burst itself works better than all three. In three alternating runs of release 1.2.1, the p99 was
6.8 to 8.3 ms by default, and 2.7 to 3.0 ms with `max_fetch_size = "1MiB"`. That is not the default, because its
cost was not measured: it limits a consumer to 1 MiB for each round trip to a node, which a distant consumer or
one at peak load may not tolerate.

The first `read-bandwidth` figures were too low, because the reader started before the primaries had
returned after the restart. Forwarding raised the nodes' CPU from 1.4 to 1.7-2.1 s/GB. Without it, the
case reaches 66% to 74% of fio's rate, still below the 75% target. Direct reads were not tried.

## Read bandwidth in release 1.2.2

A profile showed the CPUs 73% idle, and verification at 3% of the read threads' time. The limit was how the
device was asked. A test program with plain `pread`, in MB/s, medians of five alternating runs beside builds:

| Threads and read size | Buffered | Direct | Direct into huge pages |
|---|---|---|---|
| 3, 128 KiB | 546 | 770 | 774 |
| 3, 1 MiB | 1,099 | 1,749 | 2,485 |
| 12, 256 KiB (release 1.2.1, buffered) | 1,062 | 1,605 | 1,650 |
| 12, 1 MiB | 1,257 | 1,801 | 2,202 |

The same steps in the nodes, three alternating runs on a noisy host:

| Variant | MB/s | CPU, s/GB |
|---|---|---|
| Buffered, 256 KiB | 1,208, 1,945, 1,429 | 1.9, 1.5, 2.0 |
| Direct into fresh heap memory, 256 KiB | 1,187, 2,080, 1,174 | 1.5, 1.0, 1.4 |
| The same with one read of 1 MiB | 1,154, 1,613, 1,297 | 1.4, 1.0, 1.1 |
| The same into a reused huge page (chosen) | 2,142, 1,696, 1,686 | 0.9, 1.3, 1.3 |

I expected direct reads to suffice, and by themselves they saved only CPU. With reused result buffers too,
the case gives 2,604 MB/s at 0.66 s/GB. Read-ahead of a consumer's next range was therefore not built. The cost
of direct reads is that consumers of the same old records no longer share them in the page cache.

## Replay in release 1.2.2

Appends waited both for the device, behind up to twelve reads, and for the shard thread, while it sent and
freed 8 MiB. The variants below were parameters of one build. The host's load changed from run to run, so the
table has every run whose generator lateness stayed below 0.6 ms at p99, and omits the other eight of 16.

| Variant | Append p99, ms |
|---|---|
| As in release 1.2.1 | 10.0 |
| Direct reads of 128 KiB, one at a time, and 256 KiB sent in an iteration | 3.9, 3.9 |
| The same without the limit on sends | 4.4 |
| The same with concurrent reads | 5.4 |
| The same with buffered reads | 2.8 |
| The same with a reused huge page, and no trimming of the heap | 2.2 |
| That, with reads and sends of 64 KiB | 2.0 |

In a later series, reads of 64 KiB and a fixed 6 ms between reads gained nothing clear, and each once held the
replay to 130 MB/s or less on a slow host. So the next read starts when the previous one ends, or after 4 ms.
That deadline lets reads overlap on a slow disk. The gain of encrypting 256 KiB at a time was not measured.

glibc returned each response's pages to the kernel, which took a node from about 7,000 to 35,000 page faults in
a run. Raising its trim threshold (`6e1f7ee`) avoided that, but let each of about 30 arenas keep 16 MiB, and
a pool of ten result buffers replaced it. The soak also showed memory growing with the first version of the
reader, which made an aligned heap allocation for every buffered read. `9d16522` removed those.

The cost is a slower unthrottled replay while appends run. Three runs of each commit, not alternating:

| Commit | MB/s | Append p99, ms |
|---|---|---|
| `ef7d0d6`, before | 1,294, 1,144, 1,497 | 15.7, 21.8, 13.1 |
| `9d16522`, after | 1,430, 869, 911 | 2.9, 6.7, 7.4 |

To separate the device from the nodes, fio replaced the replay and the rebuild, in three rounds of 2 s:

| Beside the appends | Append p99, ms |
|---|---|
| Nothing | 1.8, 3.3, 1.2 |
| Direct reads of 128 KiB at 220 MB/s | 2.5, 2.4, 1.2 |
| Those at 240 MB/s, and direct writes of 256 KiB at 240 MB/s | 37.9, 3.7, 1.5 |

## Free space during a state transfer

A full-disk test failed with 148 KiB free on a backup. A shard polled its free space once a second and whenever the WAL
advanced, and a state transfer bypasses the WAL. Each imported chunk now starts a poll. In the new test, the old code
leaves 4 KiB and the new code more than 1 MiB. No other design was tried. Polling from the segment writes themselves
would also cover repairs, which still rely on the timer.

Release 1.2.3 does that (`3f0ea9f`). Segment writes, repairs and checkpoints report their sizes, and a poll starts after
each 64th of `min_free_space`. The WAL and the state transfer no longer start any.

## Seeks by time in release 1.2.2

With 12,300 segments, the p99 had risen from 1.1 to 4.3 ms, and direct reads were the suspect. A seek reads 128 KiB,
which is not a direct read, and 1,200 seeks read less than 2 MiB from the device. Five alternating runs on one data directory:

| Release | p50, ms | p99, ms |
|---|---|---|
| 1.2.1 | 0.56, 0.57, 0.64, 0.56, 0.58 | 0.93, 1.01, 1.23, 0.91, 0.83 |
| 1.2.2 | 0.74, 0.59, 0.50, 0.66, 0.64 | 1.41, 5.55, 0.80, 0.98, 1.18 |

The p99 is the fourth slowest of 300 seeks, so one short disturbance moves it. The cause of the 5.55 ms was not found;
builds ran on other CPUs. The seek was not changed, and release 1.2.3 gave 0.57 to 0.83 ms on the idle machine.
