# Bug 410: three intact members wait for a wiped node

The simulator found it (seed 51235), and an independent test showed it on real processes. A log ends with an uncommitted reconfiguration from
[A, B, C] to [A, C, D]. The move is reverted, all machines reboot, and D is wiped. The members wait for a report from D, which has no replica.
**It is open**, and `attest-disk` ends the wait. `RevertedMove.RebootedMembersServeWithoutFormerLearner` shows it.

## The attempt

The members asked D, and took "no replica" as its report. They then started a view and committed the reconfiguration. A and C, both
unproven, went on waiting for the wiped member of the new epoch, and the test failed in 10 of 10 runs. The change was dropped.

## Why the wait has a reason

The same disks result if A and C committed the entry, C and D acknowledged records in the new epoch, C was restored and D was wiped.
Dropping the entry, or counting A and C as fresh, would then reuse offsets. A group of three waits after a wipe and a reboot for the same reason.
