# Bug 531: a change of primary let a roll continue past a digest mismatch

- **Found by** `test_rollback_restores_state_that_a_build_derived_differently`, which failed once under load.
- **Symptom:** A node that waited because digests differed got its permit 90 ms after a handover, so a defective build reached one more member.
- **Cause:** A new primary reports its digests as pending until it has compared them, and only a reported mismatch blocked a permit.
- **Fix:** An upgrade also waits while a group of its node compares digests and has a member with the target build. A rollback does not wait.
- **Test:** `Permits.WaitForTheDigestsOfANewPrimaryBesideTheTargetBuild`. The test that found it runs older releases, and now waits for their handovers.
- **Cost:** One more comparison before a permit, if a primary has just changed. The control primary needs this release.
