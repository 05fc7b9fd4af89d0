# Which files a replica may delete

## Problem

Independent tests of 1.6.0 showed six losses and three hangs (1202 to 1207, 4201 to 4203) with one cause. Range files existed only as far as the applied
state named them, and each path that runs without a current state (catch-up, transfer, full disk, unusable replica, salvage) decided by itself.
The single fixes conflict: a member must keep the last copy, and must catch up on a half-full disk.

## Decision

A file is deleted only if its offsets have expired, or their committed replacement is intact in the same directory. `RangeInventory` decides, from
the applied list or the donor's. `docs/internals/compaction.md` has the rules. No format changes.

| Question | Options | Choice |
|---|---|---|
| Where is the committed list during a transfer? | A synced manifest; memory | Memory. A restart loses only the knowledge of empty ranges, which salvage then reports as missing, and the next transfer reads the list again. A manifest is one more file that a restore or a rollback can leave stale. |
| What stays behind an absent file? | Everything later; only what overlaps it | Range files only if they overlap it, which needs least space. Segments from it on, because they have the markers and can be deleted only as a prefix. |
| How does a lost file return? | A new `CompactCommand` with the kept records; the same bytes again | The same bytes. A new command needs a primary, which 4202 lacks, and would restore a value whose tombstone has expired. The checksum in the file's name rules out every wrong answer. |
| Does a transfer pass a file that nobody has? | Never; after all members have answered; a member always | A member does, as through the log, and keeps what it has. A learner never does: it would replace a member that may have the file. |
| When does a transfer delete what the applied state names? | After each file; after the last file; after the snapshot, or once the disk is nearly full | The last. The first was built, and lost keys (1234). The second loses them if the donor is in the middle of a pass. Waiting for a failed import instead of a nearly full disk would leave other partitions no room. |
| Do passes wait for a transfer? | Yes; no | No. The transfer lists the files again after each, and offers keep its copied prefix current. |

Only the chosen options were built; the others were rejected by reasoning.

## The rebuild

The state has a file's record count and first tombstone, but not how far its pass had read. The survivors only become fewer as that end rises, so the
rebuild lets later records remove their keys until the count matches. It reads the rest of the partition up to twice for each file, so losing all files of a
large partition makes it slow; the interval between attempts doubles. It fails, and leaves the records to salvage, if the member lacks part of the range, or
if a tombstone that it never saw has expired.

## What failed

A committed file with predecessors could at first use the reserve of a full disk on any disk. That made disks full for a moment, which 4 of the 200
compacted seeds up to 1,000 of `--small-disks` showed. With a limit just above `min_free_space`, one still failed. With the limit of a pass, none did, but
a member whose disk had filled once stayed in its transfer in 3 of 3 runs: it was no longer full, and lacked the space for one file. So a member uses that
reserve only after 15 s without space, and since bug 4254 only if its disk has been full. In 2 of 3 further runs it stayed full: the segments of an earlier transfer were discarded, and their files waited
for a write that the full disk did not admit. They are now deleted with the expired ones.

## Results

A state transfer that replaced every file of a partition of 24 KB peaked at 48 KB before, and on a nearly full disk now stays within one file of the partition's size. With
real processes, a member with 300 MB on a half-full disk catches up, and three restored backups without any range file serve all records again.

## Left open

- A partition whose file no member has or can rebuild is not compacted further. The only ways past the gap are a consumer's seek, deleting the records up to its end, and salvage.
- A replica that applies nothing and runs no transfer, such as a learner without space, keeps each offered file until it does either.
- A member waits if its disk has never been full, and the next file would take over half of the margin above `min_free_space` (4254).
- A boot deletes an empty learner's unfinished transfer without an archive, if another disk has the replica.
- A transfer that lacks space on a disk that is not yet full is repeated ten times a second.
