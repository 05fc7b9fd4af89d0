# Bug 106: a replica voted with less than it had acknowledged

The simulator found it (seed 7077180), and an independent test traced it to an interrupted move between disks.

## Cause

The old copy of [bug 109](bug-109-old-copy-after-move.md) voted after a boot without the target disk.

## Fix

That of bug 109.

## Test

A seed replays only on the same code, so the test is scripted. `MoveOnFailingDisk.LeavesOneCopyThatCanRunAtAnyWrite` fails the
source or the target disk at each write of a move, and then boots with each disk alone and with both. Without the fix, both disks
run the member after a failure of either.

## Cost

That of bug 109.
