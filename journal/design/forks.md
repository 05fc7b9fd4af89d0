# Finding forks that the protocol cannot see

## Problem

In 1.2.4 a state transfer resumed at the replica's last stored offset and installed any snapshot. After a fork, the intact member
dropped its committed records (A4) or joined the two histories in one segment log (A5). Record repair, reincarnation and the deletion of a moved
replica trusted peers in the same way. The hash chain does not help, because the donor has trimmed the entry to compare.

## Evidence of ancestry

| Option | Result |
|---|---|
| Compare all retained records | Not built. It reads 300 GB for each transfer of a roll, and consumer groups and the control group have no records. |
| Compare the last common records | Built, as the only evidence beside 1.2.4. It fails once either side has deleted them. |
| A rolling checksum in the state | Not built. It needs format 4, costs time in each append, and a snapshot copies it without the records. |
| The checksum of every op | Not built: 8 bytes an entry, without bound. |
| The IDs of the `kViewStart` entries | Chosen: 17 bytes a view, and exact. |

The last option was not exact at first sight. In the usual sequence the restored node leads the same view a second time, from the same head,
and prepares an identical entry; the test logs show view 0.3 at head 4 in both histories. The entry's body, which no release reads, now holds the
primary's boot ID.

The lineage must exist before finalize. A file of its own would survive `cp -a` over the directory, or a checkpoint by 1.2.4, and then describe
another history. So it is a second frame in the checkpoint file, which 1.2.4 ignores and which costs no sync. The calls that carry it use format 4
whenever both builds read it.

## What failed

- **The commit point.** The durable record's is up to a minute old, so after a power loss the intact member took its records for uncommitted. The
  witness now covers crashes, and a hint file that is synced every 500 ms covers most of a power loss.
- **A minority that is ahead.** It was elected, since it had the longest log, and so never asked for a transfer. Its peers refused to follow,
  and the group stalled. The comparison now tells both sides.
- **A paused minority.** On its return it proves the rollback, so the forked node reboots as restored while the minority stops. A stopped member
  now counts as present, and as requesting a view change.
- **The scrubber's comparisons** were not awaited and read 1 MiB each. About 7 of 10,000 simulator seeds ended with a saturated read queue.

## The way out

Only the majority's history can continue, since the other has no quorum. `resolve-forks` renames the other one's directory. Resuming it whenever
the logs agree would never end a fork of the stored records alone, so a replica resumes only while its group cannot serve without it.

## Leftover segments (A9)

Appends below the end of the files were skipped as already stored. Deleting every file beyond the checkpoint at boot would restart a refill
of terabytes after each crash. Applied batches now replace such files, and a transfer verifies them. A second instance was not listed:
after restoring an early and then a late backup, files of the history in between lie *below* the checkpoint's end. The checkpoint now lists its files.

## Large snapshots (B5)

Sending the snapshot in chunks let the transfer finish, but encoding and decoding it stalled the shard beyond `failure_timeout`. That work now runs on
a worker thread while the group applies nothing. A copy-on-write state would not pause the group, but would change every use of that state.

Three nodes with 205 groups ran on one heavily loaded machine, once for each row. The counts are `view_change_started` lines on the two nodes that were not wiped.

| Checkpoint of one coordinator partition | Encoding | While committing | During the refill | Refill time | During `cluster verify` |
|---|---|---|---|---|---|
| About 1 MiB | Worker | 0 | 276 | 2.6 s | 0 |
| 303 MiB, 4,000 bytes of metadata an offset | Event loop | 0 | 416 | 6.7 s | 68 |
| The same | Worker | 4 | 276 | 4.1 s | 0 |
| 384 MiB, 100 bytes an offset | Event loop | 7,904 | 826 | 11.6 s | 200 |
| The same | Worker | 0 | 276 | 6.5 s | 0 |

A frame holds 4 GiB, so the coordinator refuses new content well before that.
