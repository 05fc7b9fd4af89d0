# Bug 4231: after a revert, a partition restored from format 8 is unreadable, and the finalize never ends

- **Status:** the finalize ends, and the partition is readable after it. Until then it is unreadable below its last marker, and the status is healthy.
- **Found by** an independent test: a backup with transactional records, their deletion, a revert, and a restore of the partition's members.
- **Cause:** the members can never convert, and `undoes_blocked_revert` excused that only if the floor had stayed at 8. Reads choose their isolation by the metadata's floor.
- **Fix:** the finalize continues once every floor is raised and each node outside the blocked groups has converted. Those nodes must report, because they may be about to lower their floors.
- **Proposed fix of the rest:** report a group above the floor that has a revert blocker as unhealthy, with the advice to finalize, and leave older releases out of `Rollback reaches`.
- **Tests:** `LateRevertBlocker.OfARestoredGroupDelaysNoFinalize`, and the expected failure `test_partition_restored_after_a_revert_is_readable_once_healthy`.
