# Writing large batches once

## Decision

**Batch files were built, measured and removed before 1.6.0.** No release has them, and format 8 has no `WalReference`. Commit `1a5571ee` is the last one with
the code, its tests and its section in `docs/internals/segments.md`.

They saved 47% of the device's bytes: 356 for a record instead of 667. Against that stood:

| Cost | Detail |
|---|---|
| No demonstrated gain in rate | It was within the spread in the rounds below. On `1a5571ee`, `batched` reached 2.25 million records a second against 2.60 for 1.5.0. Three later runs of 10 s, in a fixed order, gave 2.09 (2.03-2.13) with batch files, 2.30 (2.14-3.02) without them, and 2.29 (2.26-2.40) for 1.5.0. |
| A slower restart, at first | 3.0 s instead of 1.2 s after a SIGKILL under full load. With references limited to 160 MiB, those later runs showed no such cost: 1.9 s with batch files, and 2.2 s without. |
| An open loss of records | After a copy of a directory without its hard links, damage and a second crash. Replay removed the segment, which was the only intact copy. |
| A regression on full disks | After a crash and a boot on a full disk, retention did not free a batch file, so appends stayed refused. |
| A leak | A file with abandoned entries kept its space while its shard was idle. |
| No real power cut | Only simulated ones had tested the recovery. |

**The design is worth another attempt for volumes that are limited by bandwidth.** On disks limited to 125 MiB/s, the 2.7 GB of [bug 2102](../bugs/bug-2102-backups-starve-primaries.md)'s load
took 28, 25 and 25 s with batch files, and 46, 43 and 43 s without them. The machine was busy.

The first four rows of the [measurements](#measurements) do not depend on batch files, and their changes stay. So does a fix that the simulator found
beside them: publishing a range file syncs the directories above it (`CompactionOfCarriedRecords.FirstRangeFileSurvivesAPowerLoss`).
The simulator has its earlier transfer rates and its earlier share of old formats again. The rest of this page describes the removed design.

## Problem

Each replica wrote a batch to the WAL and again to a segment: 667 bytes on the device for a record of 100 bytes on three replicas.
With 500 records a request, that was all of the device's bandwidth, and Kafka without fsync was a third faster.

## Options

| Option | Assessment |
|---|---|
| Clone or move the WAL's blocks into the segment | ext4 cannot clone, and each WAL sector has a header inside the batch. Not built. |
| Skip the WAL on the replica that the commit does not wait for | No format, but it saves only a sixth, and leaves gaps that boot takes for damage. Not built. |
| One file for the large entries of a shard, and segments that refer to it | The fewest device writes. Retention, moves, repair and parity all work on one partition's files, so it needs garbage collection across partitions, whose defect would lose data on every replica at once. Not built. |
| **A file for each partition that becomes its segment, and a reference in the WAL** | Segments keep their format, so reads, compaction, transfers and a revert do not change. It costs a sync for each partition. [An earlier prototype](segment-writes.md) had no recovery. |

The last option was built. These choices kept it small:

- **A hard link instead of one name.** Boot removes the segments beyond the checkpoint before it replays their entries, and retention deletes segments on a full disk before a checkpoint. With a second name, neither can destroy what the WAL refers to.
- **No truncation in a view change.** The first design copied uncommitted entries to the WAL and then truncated, which can wait for a ring that waits for the same checkpoint. Now the segment just ends, and the truncation follows when no reference is left.
- **The WAL keeps its order.** An entry waits in the WAL's queue for its blocks, so the durable sequence, the end file and the protocol are unchanged. A small append of another group waits too, as it did behind a large WAL write.
- **One block for each entry**, so that no block mixes committed and abandoned records.

Segments can now hold records that were never committed, which two readers had ruled out. A salvage preferred them to the entries of the log, and the
offsets of a missing segment were read from the file before it. Both have a scenario and a mutation.

## Measurements

`0de06c47`, with each variant behind a switch, on an otherwise idle guest with 32 AMD EPYC cores and one virtio disk (ext4 without a journal).
The load is that of `batched`, for 3 s after a warm-up of 2 s. Cells give the median and range of three rounds, and every history was checked.
The runs are short, the rounds differ by up to 30%, and the host was busy in the third. fio wrote 1,497 (1,260-1,994) MB/s.

| Each row adds to the one above | Million records/s | p99, ms | Device, MB/s | Device writes/s, thousands | Cores for a million/s | Peak MiB | Restart after SIGKILL, s; MiB |
|---|---|---|---|---|---|---|---|
| Before, but with one copy less in the block encoder | 2.97 (2.58-3.33) | 29 | 1,993 | 12 | 1.36 | 134 | 0.4; 119 |
| No compression of what has not shrunk | 3.18 (2.35-3.27) | 27 | 2,129 | 13 | 1.26 | 134 | |
| The tail shares the entry's memory | 3.19 (2.44-3.45) | 28 | 2,134 | 13 | 1.19 | 119 | |
| A WAL of 512 MiB | 3.64 (2.78-3.88) | 24 | 2,426 | 10 | 1.04 | 115 | 1.2; 226 |
| **Batch files** | **3.86 (3.83-4.13)** | 25 (24-49) | **1,372** | 35 | 0.99 | 135 | 3.0; 374 |

| Variants of the last row | Million records/s | Cores for a million/s |
|---|---|---|
| A WAL of 128 MiB, so 80 MiB of references | 3.60 (3.02-3.82) | 1.06 |
| Small pages instead of a huge one | 2.82 (2.48-3.46) | 1.21 |
| Through the page cache | 3.07 (2.76-3.97) | 1.37 |

- Batch files take 356 device bytes for a record instead of 667. **Their gain in rate is within the spread on this disk.** Three more pairs gave 3.85, 4.51 and 2.02 against 3.85, 3.70 and 2.19.
  Those were meant to limit the bandwidth with `io.max`, which had no effect, so only the runs in the [decision](#decision) show the gain on a volume that is limited by bandwidth.
- At a million records a second in requests of 2,000, p50 was 3.7 (3.1-3.9) ms against 3.5 (3.0-4.6), with 1.1 against 1.3 cores.
- The restart of 3 s read 320 MiB for each node. References are since limited to 160 MiB; the [decision](#decision) has the rate and the restart with that limit.
- The segments are about 4% larger at this load's entries of 150 KB (computed).

| One node, one replica; million records/s | Twice | Once | Once, on tmpfs |
|---|---|---|---|
| 2 cores | 6.09 (4.96-6.83) | 7.06 (5.18-7.13) | |
| 8 cores | 9.27 (7.52-9.84) | 9.06 (3.46-9.37) | 18.6 (14.1-21.1) |
| Busy cores of 8 | 3.6 | 3.7 | 6.4 |
| Device with 8 cores: MB/s; writes/s | 2,046; 18,000 | 1,078; 37,000 | |

## What stands in the way

**The disk is the serial term with eight cores:** without it, the same build reaches 18.6 million, 2.6 times its rate on two cores with the disk. Written twice, the limit is
the bandwidth. Written once, it appears to be the count of requests: the runs that were not short of CPU ended at 30,000 to 39,000 a second while the host was quiet, with one node or three, at half the bandwidth. Each append to a batch file
also writes its inode and flushes. Only the shared file would remove that, or larger batches.

The values on all replicas were 83% (58-92%) of fio's bandwidth in the same round, against 60% (50-61%) before. fio's runs of 2 s were as noisy as the rest, and below what the nodes
wrote, so this does not establish the target of 75%. Kafka was not measured in these rounds.

## Wrong guesses

- The first version deferred the compression of a batch file. A payload below 64 KiB counts as compressible without a sample, so each such entry ended its file: 118 segments in 5 s instead of 48, and a third of the bytes in the WAL.
- Huge pages shared a budget with the other pools, so the frames of large batches displaced them, and zeroing new ones took 5% of the CPU. The measured build kept one for each thread; they now have a budget of their own.
- The simulator pads each of its entries of 300 bytes to 4 KiB. One of 2,311 seeds with batch files then spent 48 s in moves at 256 KiB/s, and its compaction was still progressing when the timeout ended. Those seeds now transfer 16 times as fast.
