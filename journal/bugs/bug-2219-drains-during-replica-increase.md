# Bug 2219: two drains complete while a partition grows from one replica to three

- **Found by** an independent test.
- **Symptom:** both new nodes were "safe to restart". They became members, and without them the partition was unavailable.
- **Cause:** a group of one member, and a node that votes nowhere, were exempt from the check of the targets too. That check also counted a target that is a member and down.
- **Fix:** the [one rule](../design/restart-safety.md) checks the targets in all three cases.
- **Test:** `RestartSafety.GrowingGroupSparesOneTarget`, `LearnersThatVoteNowhereSpareOneTarget` and `ShrinkingGroupNeedsAMajorityOfItsTargets`.
