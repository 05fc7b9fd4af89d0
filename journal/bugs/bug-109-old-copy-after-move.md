# Bug 109: an interrupted move between disks left the same member on both disks

The simulator found it (seed 166728). An independent test then lost 10 acknowledged records on real processes: the source disk
failed at the end of a move, the target served, and a later boot had only the source, which the operator attested.

## Cause

`ReplicaMove` gave the target the member's record while the source still had it. If the source disk failed before its tombstone
was durable, the target started anyway. The new test showed the converse too: if the target disk failed during that write, the
source reopened beside a record that could be durable.

## Fix

The source gets a durable marker before the target's record is written, and a marked copy does not run. The marker names the
incarnation of the target's placeholder record. A boot that still finds that placeholder knows that the target never ran, and
removes the marker. If the disk with the deciding write fails, neither copy runs: the remaining one is refilled from a primary, or
waits for the other disk. The guard that turned moves off for sole members and for `majority` is gone.

Two designs were rejected on paper. `is_restored` as the mark lets the source rejoin under the same incarnation, which makes the
target the old copy. A learner's identity as the mark loses a sole member if 1.4.0 boots between the two writes.

An independent test broke the first version: 1.4.0 booted after the mark, deleted the placeholder and ran the source, and the
next upgrade stopped that sole member for good. The marker now names the source's view, and is void once the source has a later
one (`Volumes.MoveMarkerOfAnEarlierViewIsVoid`).

## Test

`MoveOnFailingDisk.LeavesOneCopyThatCanRunAtAnyWrite` fails the source or the target disk at each write of a move, and then boots
with each disk alone and with both. Without the fix, both disks run the member after a failure of either.
`LostVolume.SoleMemberMoves` covers the removed guard.

## Cost

One empty file and one directory sync for each move. A disk failure during the deciding write costs the replica, as a failure of
its own disk does. Release 1.4.0 ignores the marker, and behaves as before.
