# How records reach their segments

## Problem

Every record is written twice: to the WAL before it commits, and to its segment afterwards. The second
write takes half of the disk's bandwidth, and WAL writes wait behind it in the device. At first a
checkpoint synced tens of megabytes of dirty pages at once, and all groups took theirs together.

## Options

1. **Paced write-back.** Segments are written through the page cache and sent to the device in steps of
   256 KiB, one log at a time (`2ea2287`). Checkpoints are staggered (`7a003e0`).
2. **Direct I/O for segments.** The last block is padded and written again later.
3. **Writing large batches once.** A batch of 32 KiB or more is synced in its segment before it commits,
   and the WAL gets only a reference. The prototype has no recovery and no truncation.

Commit `3304f08` has prototypes of options 2 and 3, and `af095ff` removes them. The measurements of that
time were lost, including the separate gains of `2ea2287` and `7a003e0`. These are new, with the prototypes
applied to `c0972c7`: the reference set-up, 500 records a request, a closed loop, one run of 2 s each.

| Variant | Appends/s | p99, ms | Device, MB/s | Device writes/s |
|---|---|---|---|---|
| Paced write-back, two runs | 3.36 M and 2.63 M | 97 and 150 | 2,221 and 1,741 | 13,000 and 10,000 |
| The same in steps of 1 MiB | 2.98 M | 107 | 1,976 | 11,000 |
| The same with a 512 MiB WAL | 3.00 M | 141 | 1,990 | 7,000 |
| Direct I/O | 2.25 M | 221 | 1,491 | 9,000 |
| Written once | 3.31 M | 25 | 1,134 | 25,000 |

## Paced write-back and staggering by themselves

Commit `63502d4` can switch each off. Three alternating runs of 5 s at 20,000 appends/s of 1,500 B, with
builds and tests on the same disk:

| Variant | p99 of each run, ms |
|---|---|
| Both | 11.1, 3.9, 5.3 |
| No write-back before the sync | 7.6, 3.8, 7.0 |
| All groups take their checkpoints together | 32.3, 5.7, 5.6 |

Staggering was better in each round, by 7 to 66%. Paced write-back has no gain that these runs can show: a
checkpoint at this rate syncs only about 3 MB. It does not limit large batches either. On an idle guest, one
run of release 1.2.2 gave 3.47 M appends/s with it and 3.55 M without. It does
[protect appends from a rebuild](rebuild-beside-appends.md#paced-write-back-stays).

## Decision

Option 1. Direct I/O was slower. I expected writing once to double the rate, and it stayed within the
spread of option 1: it halves the bytes, but needs a sync for each partition instead of one for the shard,
so the count of device writes doubles. Its p99 was much better, and it would gain more on a disk that is
limited by bandwidth alone. It puts uncommitted records in segments, so it needs a new format version,
truncation of segments, and recovery across two files.
