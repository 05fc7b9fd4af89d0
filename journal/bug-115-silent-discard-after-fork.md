# Bug 115: a forked history could be discarded without a report

The project's own list of limits named it, and `test_115_fork_without_checkpoint.py` showed it: a forked control replica that had
also lost its checkpoint was refilled, and its history was gone.

## Cause

A replica that cannot run was compared only by its segments. The control group and consumer offsets have none, and a partition's last
records are only in the WAL or the checkpoint log. Where two lineages proved nothing, a running replica took that for agreement.

## Fix

| Case | Now |
|---|---|
| The checkpoint or durable record is lost | The WAL's entries give a lineage. If that proves nothing, a partition also compares the records behind damage, in the checkpoint log and in the WAL. Unless all agree, the directory becomes an archive, with those entries and parts. |
| A replica of the control group or of consumer offsets has lost its checkpoint, and the WAL has no view start | The durable record names the checkpoint's last entry. The primary shortens the lineage of its reply to that op if it has the entry in memory, and two heads at one op always compare. A primary that stays below that op has another history. |
| A running replica without records has no comparable lineage | It writes its state to an archive before a transfer or a removal. |
| A log is truncated | `event=log_truncated` names the ops and offsets. |

An archive without proof of a fork has `unverified` in its name. I rejected stopping such a replica, because one damaged checkpoint
would then need an operator.

## What remains

**Entries that a replica does not know to be committed.** No rule can find this fork. Let B be the primary, and A the only backup with
entry e. In one run B stores e, acknowledges it and is rolled back with a wrong attestation. In the other B loses power before its
write of e completes, and acknowledges nothing. All three disks and all later messages are the same in both. The second run is an ordinary
power loss, in which A must replace e and carry on. That rules out a report, but not a copy: A could archive every entry that it replaces.
Any failover under load would then leave archives that no retention or DeleteRecords reaches. It was not built.

**A partition with no comparable lineage and no offset in common with the primary.** Its records are all below the primary's start offset,
and the primary has forgotten the views that wrote them. Nothing is left to compare, so a replica that was only absent for longer than the
retention looks the same. Archiving every such replica would keep expired and deleted records for good, and can fill the disk before the refill.

**A lost checkpoint whose last entry has left the primary's memory.** The forked commands were in that checkpoint, so nothing more is discarded. The
archive has `unverified` in its name, where `fork` would be right. The durable record could hold the last view start, at the price of a
new field and another write after each view change. That has not been tried.

## Test

`test_115_fork_without_checkpoint.py`.

## Cost

An ordinary loss of an old checkpoint of the control group or of consumer offsets can leave an archive, which the operator deletes.
So does a state transfer of such a replica from a release before 1.3.0, or after 512 views; its snapshot is encoded on the event loop.
