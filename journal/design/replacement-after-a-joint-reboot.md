# An unusable member was replaced for a primary without a majority

`FreshnessWait.ForACheckpointThatIsReadableAgainEndsWithARestart` failed after an unrelated change of its schedule. On release 1.4.0 it
fails with 5 of 30 values of `--gtest_random_seed`.

Two of three nodes reboot, one with an unreadable checkpoint. The primary announces that it serves until `failure_timeout` has passed.
The node with the checkpoint believed that and replaced its member with a learner. The group then waited for an attestation, also
after the checkpoint had become readable.

A member is now replaced only if a primary still serves two `failure_timeout`s after the first announcement. That delays the start
of its refill by as much.
