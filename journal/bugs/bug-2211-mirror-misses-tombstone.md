# Bug 2211: the copy kept a key whose tombstone had expired

- **Found by** an independent test of 1.6.0.
- **Symptom:** Two runs more than `delete.retention.ms` apart exited with 0, the copy kept a deleted key, and `topic promote` passed.
- **Cause:** Nothing recorded when the copy had last been complete.
- **Fix:** `TombstoneGuard` stores that time, and compares the keys of both sides if a gap was passed too late. It fails only if a key really remains. See [the design](../design/mirror-true-copy.md).
- **Cost:** Such a run reads the partition twice on both sides, with memory for each key. A `delete.retention.ms` that was lowered and restored while no mirror ran is not seen.
- **Test:** `test_missed_tombstone_fails_until_the_key_is_deleted_again`, `test_following_mirror_fails_only_for_a_tombstone_that_it_has_missed`. A Kafka 4.4.0 source gave the same failure and recovery.
