# Bug 494: a rollback of the durable records leaves the WAL without space

- **Found by** the simulator, in seed 5087381 at `befae775`. It had been taken for [bug 410](bug-410-wait-for-former-learner.md).
- **Symptom:** The record files of one node are rolled back without its WAL, and all machines reboot. No replica on that shard completes a WAL write, and its wait reason is `a disk write has not completed`.
  The other two members of a partition wait for its vote.
- **Cause:** The old records name a tail that is exactly one ring behind the head, so the ring also lacks its reserve for rewriting entries. The entry at the tail belongs to the control
  replica, whose checkpoint was lost in the rollback. It can be neither applied nor rewritten, and the stalled entries are too few for the overflow, which starts at a quarter of the ring.
  The control group could replace that replica, but itself waits for `attest-disk`. The simulated operator refuses, because the partition waits too without having lost a member.
- **Remedy:** With an operator that attests the intact disks, the replica is replaced, the WAL frees its space and the seed passes. That operator was only an experiment, because it weakens the check.
- **Fix:** The overflow also starts, whatever the size of the stalled entries, if a relocation has found no space and the tail has not moved for `stall_timeout`.
- **Test:** `WalOverflow.FreesATailThatOldRecordsPutOneRingBehindTheHead`. The seed was not run again.
