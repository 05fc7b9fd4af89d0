# Bug 464: after `confirm-restore`, a group with a hole changed views forever

**Found by** `tests/process/damage/test_wal_damage_reuses_offsets.py`, which failed once in CI. The command answered 200, and two groups of one member never resumed.

**Cause.** The timing of the command, the first suspect, was irrelevant. The test zeroes two WAL writes. If a later entry or the durable record
names an entry of them, the log has a hole as well as an unknown head. The confirmation let the replica vote, but with the head beyond its
hole, so each view chose a log that nobody had. 200 repetitions passed. Yet in 820 more, 815 boots reported a hole, mostly in a group that the test does not
use. In 29 it was also in the tested group, and 25 of those had exactly the two groups of the CI run. Groups of three and five had the same mistake, and so
had a hole without lost writes, which the command ignored. A control group in that state had no way out.

**Fix.** A hole is unrepairable once every other member has answered a request for it without progress. If no readable entry after it has
records or ends the epoch, the replica asks for `confirm-restore`. It then votes with the entry before the hole, as a recovering member, so that vote counts
toward no majority. Nothing is deleted until the next view replaces the log. The command reports the offset of the hole, where it had reported
that of the checkpoint or of the recorded head.

| Rejected | Why |
|---|---|
| Ending every log at its hole | The command covers a whole node, and would destroy readable acknowledged records that salvage can copy. The command and the status now name salvage for such a partition. |
| Lowering the vote without asking the members | A member with an earlier `log_view` can hold the entry. |

**Tests.** `tests/process/damage/test_confirmed_loss_keeps_hole.py`, `Recovery.ConfirmedLossEndsTheLogAtAHoleOnlyIfEveryMemberLacksTheEntry`.

**Cost.** No format or message changes. Readable commands after the hole, such as consumer offsets, are part of the accepted loss; `recover-metadata`
restores those of the control group. A member that runs 1.4.0 keeps its hole, and its group waits.

**A wait of its test.** The test waited for the purge of a new node's writes of format 1, and in rare runs the WAL's tail never advanced. That happened in 2 of about 150
boots of 1.5.0. In the traced one, the node had raised its format level 1 ms before it created its first replica. Its WAL had no older write, so no purge was due. The product
was right, and the test now waits until the node is idle.
