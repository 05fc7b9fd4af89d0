# Bug 536: `cluster verify` times out while replicas move between disks (open)

- **Found by** the `upkeep` tester, in 3 of 191 runs beside 114 moves.
- **Symptom:** On a healthy cluster, the command exits with status 1 after 10 s: "1 groups differ or could not be compared", because a node has timed out.
- **Cause, by reading and not confirmed:** A call that is in progress when `ReplicaMove::close_source` closes the replica gets no answer.
  Its timeout uses up the verifier's `kRetryTimeout`, so it is not retried.
- **No fix was tried.**
- **Test:** None. The race is rare.
