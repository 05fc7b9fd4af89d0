# Bug 123: damage in the middle of the WAL dropped a record silently

**Found by** an independent test. With a write and its successor zeroed on two of three members, the group served at once
and acknowledged another record at the same offset.

**Cause.** Both summaries were gone, so boot set only `is_head_unknown`, as for a torn write. Once every member has voted,
`select_logs` takes the highest log, which is right only if the unknown writes were never acknowledged.

**Fix.** A replica that has lost *completed* writes votes only after other members that intersect every majority. Restored
members already wait in that way, so the two kinds also wait for each other. `confirm-restore` ends the wait. A write had
completed if a later write, a record or the witness says so, or if the damage exceeds what can be in flight.

The flag is durable, as a lost head of the highest view. That needs no format, since no log of 1.4.0 has that view.

| Rejected | Why |
|---|---|
| A check in `select_logs` | It protects nothing while the new primary runs 1.4.0, and a confirmation would need a new field. |
| The existing `has_lost_writes` | It is also set by the second boot after a torn write, so two power losses would need an operator. |
| A commit hint as a lost head | A hint has no checksum, and may be torn or belong to the slot's previous replica. No peer could supply its entry. |

**Tests.** `tests/process/damage/test_wal_damage_reuses_offsets.py`, `Recovery.*LostCompletedWrites*`.

**Cost.** The content of the writes is unknown, so every group of the shard waits if a majority of its members has such
damage, even in different writes. A boot of 1.4.0 ignores the flag.
