# Bug 494: a rollback of the durable records leaves the WAL without space (open)

- **Found by** the simulator, in seed 5087381 at `befae775`. It had been taken for [bug 410](bug-410-wait-for-former-learner.md).
- **Symptom:** The record files of one node are rolled back without its WAL, and all machines reboot. No replica on that shard completes a WAL write, and its wait reason is `a disk write has not completed`.
  The other two members of a partition wait for its vote.
- **Cause:** The old records name a tail that is exactly one ring behind the head, so the ring also lacks its reserve for rewriting entries. The entry at the tail belongs to the control
  replica, whose checkpoint was lost in the rollback. It can be neither applied nor rewritten, and the stalled entries are too few for the overflow, which starts at a quarter of the ring.
  The control group could replace that replica, but itself waits for `attest-disk`. The simulated operator refuses, because the partition waits too without having lost a member.
- **Remedy:** With an operator that attests the intact disks, the replica is replaced, the WAL frees its space and the seed passes. That operator was only an experiment, because it weakens the check.
- **Fix:** None was attempted. The overflow could also start when the ring cannot rewrite the entry at its tail.
- **Test:** None but the seed. The head must lie within the reserve of the old tail, and a node whose head has passed that tail starts a new WAL.
