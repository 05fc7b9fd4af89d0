# Bug 435: groups newer than the backup never resumed

An independent test found it: after a restore of two nodes of three, a later topic and `__consumer_offsets` stayed unavailable,
although the third node had everything.

## Cause

A restored node has a new disk ID, so it creates a learner for a group that its backup lacks. `confirm-restore` handled only members.

## Fix

A confirmed learner of a group without a primary takes the identity of its node's member, and marks itself restored
(`src/vsr/replica_restore.cpp`). That is the state of this member after a restore, so no new safety rule is needed: it waits for every
member, and the view takes the highest log of all. Its status asks for the command, which lists the group.

A first attempt selected only empty learners, and replaced their files. It selected none. A learner fetches committed entries from any
peer, also without a primary, so it is not empty beside a survivor.

I rejected a confirmation that also covers the groups that a node learns of later. The command could not list them, and it would accept
a loss that nobody has seen.

## What that fix missed

| Found by | Symptom | Fix |
|---|---|---|
| An independent test | `tar -x` or `cp -a` over the data directory left the directories of newer replicas. Without a durable record they waited for a primary, and the command ignored them. One without an assignment kept its node unready. | The command makes each an archive once the node has registered, unless a primary serves. The replica then starts as one that the backup lacks. |
| A test of restores | A sealed partition never served reads again. | The learner of a sealed group can be confirmed like any other. It keeps the seal. |

A durable record that damage has destroyed looks the same as a leftover, and salvage cannot read an archive. [Bug 161](bug-161-confirm-restore-archives-damaged-replica.md) therefore limits the archiving. Nothing is deleted,
and the group resumes only after a second confirmation. `vrlog dev` does not confirm a node with such a directory.

## Test

`tests/process/restore/test_group_newer_than_backup.py`.

## Cost

If the control group was restored too, the operator runs the command a second time. On a wiped node the command now accepts a loss too.
