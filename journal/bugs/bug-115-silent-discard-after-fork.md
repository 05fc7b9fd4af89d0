# Bug 115: a forked history could be discarded without a report

The project's own list of limits named it, and `tests/process/restore/test_fork_without_checkpoint.py` showed it: a forked control replica that had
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
| The same, and the entry has left the primary's memory | From format 7 the durable record also names the checkpoint's last view start, which compares with the primary's lineage. It is written with the checkpoint's ID, so it adds no write. |
| A replica drops entries that it does not know to be committed | From format 7 it copies them to an archive if a later view has started on an operator's statement. See below. |
| A log is truncated | `event=log_truncated` names the ops and offsets. |

An archive without proof of a fork has `unverified` in its name. I rejected stopping such a replica, because one damaged checkpoint
would then need an operator.

## Entries that a replica does not know to be committed

No rule can find this fork. Let B be the primary, and A the only backup with
entry e. In one run B stores e, acknowledges it and is rolled back with a wrong attestation. In the other B loses power before its
write of e completes, and acknowledges nothing. All three disks and all later messages are the same in both. The second run is an ordinary
power loss, in which A must replace e and carry on. That rules out a report, but not a copy.

A copy of every replaced entry would leave archives after any failover under load, which no retention reaches. But a fork needs a vote that rests on
`attest-disk`, `confirm-restore` or `cold_start_quorum = "majority"`, and such a vote now says so. The primary that counts one stores the op at which
its view starts, `asserted_view_op`. Heartbeats spread the maximum, and each replica stores it. It is an op and not a view, because two histories reuse view numbers.

A replica whose commit point is below that op archives the commands that it truncates, and its next durable record waits for the archive. Before a state
transfer, a new incarnation or its removal it archives its uncommitted entries, unless the peer's lineage includes them.

An attestation was at first forgotten if the process restarted before it had joined a view, because the witness kept only the freshness. Until the replica is a member
with the durable log of a view, the witness now holds the complement of its incarnation. That is one store, like the freshness itself; a field of the durable record would lag behind it.
Release 1.4.0 reads it as not fresh, so a rollback in that interval needs another attestation.

## What remains

**Below format 7** no message carries the statement, and the test has an expected failure.

**A partition with no comparable lineage and no offset in common with the primary.** Its records are all below the primary's start offset,
and the primary has forgotten the views that wrote them. Nothing is left to compare, so a replica that was only absent for longer than the
retention looks the same. Archiving every such replica would keep expired and deleted records for good, and can fill the disk before the refill.

## Test

`tests/process/restore/test_fork_without_checkpoint.py` and `tests/process/restore/test_replaced_entries.py`.

## Cost

Format 7 adds 9 bytes to a heartbeat and 32 to a durable record. A correct attestation can leave an archive of unacknowledged entries; 1 of 1,500
simulator seeds wrote one, and 111 attested a disk.

Below format 7, an ordinary loss of an old checkpoint of the control group or of consumer offsets can leave an archive, which the operator deletes.
So does a state transfer of such a replica from a release before 1.3.0, or after 512 views; its snapshot is encoded on the event loop.
