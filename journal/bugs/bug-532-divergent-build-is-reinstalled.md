# Bug 532: a node that was rolled back can return to a divergent build

- **Found by** a reading of the code, and reproduced by an independent test and the regression test.
- **Symptom:** during a digest mismatch, such a node got a permit for the defective build. All members could then run it, and no correct state remained.
- **Cause:** every return to `previous_build_id` counted as a rollback.
- **Fix:** the digest check uses `is_rollback`, as the pause does, which also compares the versions. If a request has no version, it takes that of a node with the build.
- **Test:** `tests/process/upgrades/test_divergent_build_is_reinstalled.py`.
- **Cost:** during a mismatch, a node returns to a higher version only while it is stopped.
- **What that left:** a defective build whose version is not higher than the correct one still passed, as in the test's script. The metadata of the two directions is then symmetric.
  Keeping `rolled_back_builds` during a mismatch was rejected by reasoning: a second roll would enter the correct build there, and block the real rollback.
- **Second fix:** a registration with another build clears `previous_build_id`, if the last heartbeat or permit request of the replaced process came during a mismatch. That is durable, needs no format, and a control primary of 1.5.0 obeys it too.
  `Permits.AllowNoReturnToABuildThatWasReplacedDuringADigestMismatch` tests it.
- **A first attempt failed:** it cleared the field whenever a mismatch was known at the registration. A restarted node replicates before it registers, so its own mismatch
  blocked its real rollback in `test_rollback_restores_state_that_a_build_derived_differently`.
- **Limit:** if the control primary changes between that heartbeat and the registration, only the versions decide, as before.
- **Rejected by reasoning:** permitting only the build that a majority ran at the last match needs a new field, which the roll from 1.5.0 lacks, and would block the rollback of a completed roll.
  Entering the build in `blocked_builds` would block the correct build once an operator starts the defective one by hand.
- **Cost:** a node that is started by hand on a defective build during a mismatch must also be stopped to leave it.
