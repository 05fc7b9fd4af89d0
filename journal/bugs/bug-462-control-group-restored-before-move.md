# Bug 462: a control majority restored to before `cluster set-control-nodes`

An independent test found it while testing the fix of bug 437: the control group never resumed, although a member had the whole log.

## Cause

A node creates a replica, and learns of a later membership, only from committed metadata. The restored copy of a new control node does not name it, and without a control
quorum it gets no later one. On the older members, `confirm-restore` refused because a peer's newer metadata named another control node.

## Fix

If a peer's contacts name other control nodes, `confirm-restore` copies that peer's metadata, provided that it descends from the node's own. It then fails with the
advice to repeat it. From there the control group is like any group of bug 437: the node creates a learner or gets the membership as a hint, and a replica
behind that hint cannot revive its own epoch, which the refusal was for. If the resumed log is older than the copied metadata, `recover-metadata` follows as usual.

I rejected a learner that is created from the contacts alone. They have no incarnations and no epoch, so it could not take its member's place. Copying without the command
was rejected too: a node's metadata would then change before any control primary has checked its disk.

An independent test found a gap: the only node with the newer metadata had joined after the backup, so it was neither a control node nor in the restored metadata, and was never asked.
The command now also asks the nodes whose addresses it has learned and that its metadata lacks.

## Test

`tests/process/restore/test_control_group_restored_before_move.py`.

## Cost

One more run of the command. No format changes. A peer of 1.4.0 supplies no metadata, and the old refusal then stays.
