# Bug 5770: a finalize or a revert reaches an idle partition late

- **Found by** a process test with a `failure_timeout` of 60 s, in which the revert of one idle partition took 120.3 s in 3 of 12 runs.
- **Cause:** A primary changes the format once a majority has its target. If it got the metadata first, it was idle again when the backups got it.
  Their new target came in a periodic heartbeat, which does not activate an idle replica, so the primary acted only at its next poll.
- **Fix:** `Replica::set_format_policy` announces a changed target, and an announcement activates its receiver. The first target after a boot is not announced,
  because that would send two more heartbeats for each replica outside the sweep that paces them.
- **Test:** `IdlePrimary.RevertsOnceItsBackupsHaveTheTarget`.
