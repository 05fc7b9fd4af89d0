# Bug 437: a group restored to before a change of its members

An independent test found it: the group never resumed after a move, and never changed its members again after a replaced disk.

## Cause

The assignment kept the lost membership epoch. The former member was suspended although the others needed its report, the new one's empty
learner raised their view floor into the lost epoch, and the primary reconciled members only at equal epochs.

## Fix

The confirmed replicas adopt the assignment's membership and keep their logs, by the step that fixes bug 435. A former member is not
suspended while a majority of the assignment lacks that epoch, so the others fetch its committed entries. The first primary reconfigures
once, so that a replica from before the lost epoch finds an entry that it can follow.

A group can also resume before its nodes have the later assignment, as before `recover-metadata`. Its primary then reconfigures until its
epoch is the higher one, and the control group records that as usual.

I rejected setting the assignment back to the restored membership. That needs the former members, which have deleted their replicas or
been decommissioned, and it makes epochs decrease.

The first version failed for a sole member that had moved: its empty learner was confirmed 6 ms after its creation, and served before it
heard the former member, which stopped at a fork. A replica now runs for four failure timeouts before it replaces a member. A former
member that starts later than that still stops at a fork and keeps its records.

## What the first fix missed

| Found by | Symptom | Fix |
|---|---|---|
| `test_restore_runbook.py`, and an independent test | Confirming the control nodes revived a partition that had left them. Both groups acknowledged the same offsets. | A confirmed replica votes only after its process has registered, which a control group with outdated metadata defers. |
| The same | The revived group's leader epoch hid the real primary, which then climbed toward it by one reconfiguration each. | The primary jumps to a view of that number. |
| An independent test | After every member had left, the partition resumed without the last records of the backup, because the stored commit point trailed them. Their copies were deleted. | A former member commits its whole log once every present member has shown that it lacks the later epoch. |

A copy still resumes if every node that knows of the move is down. If some members stayed, a former one supplies only what it knew to be committed.
The control group's own move is bug 462.

## Test

`tests/process/restore/test_restore_before_membership_change.py` and `test_restore_runbook.py`.

## Cost

Up to 2 s more until such a group resumes. A restored partition also waits for the control group. No format changes.
