# Bug 128: a partition that shrank to one replica during a move lost records

An independent test found it: the old copy on the source disk resumed with no attestation, and 12 acknowledged records were gone.

## Cause

The guard against [bug 109](bug-109-old-copy-after-move.md) looked at the member count only when a move started.

## Fix

That of bug 109, which does not depend on the member count.

## Test

`MoveOnFailingDisk.LeavesOneCopyThatCanRunAtAnyWrite` fails the source or the target disk at each write of a move, and then boots
with each disk alone and with both. Without the fix, both disks run the member after a failure of either.
`LostVolume.SoleMemberMoves` moves a sole member.

## Cost

A sole member whose move is interrupted by a disk failure can wait until that disk is back.
