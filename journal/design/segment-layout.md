# Segment layout

## Problem

The main workload is one 170-byte batch in each entry, and disk space may be at most 1.1x the batch
bytes: 17 bytes of overhead a batch. The checksum must cover the offset and leader epoch, which
Kafka's CRC omits. Boot and snapshots must not grow with 12,000 segments.

## Options

Only the last was built. The other figures are arithmetic.

| Option | Overhead | Why not |
|---|---|---|
| An envelope for each entry | 20 B, 11.8% | Over the limit. |
| 8 checksum bytes for each batch | 4.7% | Each read must move the batches together. |
| A checksum for each write | near 0 | Block boundaries depend on timing, so repair cannot overwrite a range with a peer's batches. |
| Checksum XORed into the base offset | 0; measured 1.0002x with indexes | Chosen. |

The base offset is redundant for a reader that starts at a known batch, so its 8 bytes are free. A
file is then a function of its batches, and replay, import and repair can all write a range twice.
The cost: after damage a reader can continue only at the next index point, up to 128 KiB later, or at
the next segment if the index is lost too.

A segment list in the snapshot would be about 400 KB at 12,000 segments, in every checkpoint. Instead
the directory is the list, and a segment extends to the next name, so that a missing file is a
truncated predecessor. The snapshot holds at most 256 merged spans for retention: 10 KiB.

## What went wrong

- Before a checkpoint was loaded, the stored range started at the first file. State transfer takes a
  donor's start for committed retention, so a missing first file could have deleted a peer's records.
  Reading the two pieces together showed it. Only retention raises the reported start now.
- The random history test first expected one repair pass to be final. About 1 in 2,000 histories
  disagreed: a cached index or unsynced pages can hide a lost file until the next power cut. The
  records are then found damaged and repaired, never served wrong, and the test repairs once more.

## Append path

CPU for a batch in ns, 16 batches an entry, three alternating runs on a fully loaded machine:

| Change | Primary | Backup |
|---|---|---|
| First version | 357, 439, 421 | 161, 188, 187 |
| `std::copy_n` on pointers for `std::ranges::copy` of a span, which did not become `memmove` | 360, 303, 372 | 123, 104, 125 |
| No `std::optional` in the loops: GCC 12 stored its flag as a byte and reloaded 16 bytes | 223, 255, 220 | 71, 81, 72 |

The largest remaining cost is the cache miss in the producer table. With one batch in each entry the
primary takes 945 ns and a backup 285 ns.

## Replay

Reads go through the page cache and rely on the kernel's read-ahead. One consumer reached 93-101% of
direct 1 MiB reads in three runs, and 58% (1,400 of 2,410 MB/s) in a run with 11 KB batches in which
the shared disk was faster. Warm replay is only 2.0-3.8 GB/s, so one thread's copy and checksum bound
a stream. With 256 KiB segments it reached 46-63%, because read-ahead stops at each file. Direct reads
with prefetch were not built: partitions are read on separate threads.

## Measurements

`build/release/partition_benchmark DIRECTORY` runs one partition with no replication or WAL, on
170-byte batches. These figures are from a 32-vCPU AMD EPYC guest with one ext4 virtio disk (8 MiB
read-ahead), while other work kept all cores busy.

| `--batches 10000000`, three runs | |
|---|---|
| Event-loop CPU for a batch, 16 batches an entry, 1,000 producers | primary 276-291 ns, backup 90-93 ns |
| Disk-worker CPU for a batch | 152-166 ns |
| File bytes / batch bytes | 1.0002 |
| Cold replay by one consumer | 1,570-1,690 MB/s: 93-101% of direct 1 MiB reads in the same run |

| `--segment-bytes 262144 --producers 1`, one run | 120 segments | 1,200 | 12,000 (3 TB at 256 MiB) |
|---|---|---|---|
| Opening the partition | 0.5 ms | 4.4 ms | 44 ms |
| Its heap | 9 KiB | 43 KiB | 267 KiB |
| Snapshot | 4 KiB | 10 KiB | 10 KiB |
| Seek by offset, p99 | 0.14 ms | 0.13 ms | 0.63 ms |
| First 1,000 seeks by time after boot, p99 | 0.26 ms | 0.43 ms | 6.4 ms |

A second run at 12,000 segments opened in 91 ms. Its warm seeks took 0.06 ms by offset and 0.10 ms by
time at p50, and 3.7 and 4.8 ms at p99.
