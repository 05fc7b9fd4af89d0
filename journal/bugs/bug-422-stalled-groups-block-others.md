# Bug 422: partitions without a majority stop the other groups of their primary

- **Found by** an independent test.
- **Symptom:** node 1 led 60 partitions whose backups fell silent with one batch of 1 MB each in flight. A healthy partition and
  the control group accepted nothing until those nodes returned.
- **Cause:** `ShardStore::is_backlogged` admitted proposals up to three eighths of the WAL, and above that blocked every group for
  as long as the entries stayed unapplied.
- **Fix:** a group that meets that limit requests the overflow of [bug 421](bug-421-wal-deadlock.md). Two more ways to wait
  without an end were found by reading: abandoned entries counted against a group until some other write started the reclaimer,
  and a busy group could take the space that it had just freed before any waiting group. The check now drops the former, and
  waiting groups go first. A backlogged primary needs no lower candidacy, since its wait ends.
- **Test:** `tests/process/damage/test_stalled_groups_block_others.py`,
  `WalOverflowTest.StalledGroupsStayBackloggedAndOthersResume`, `WalOverflowTest.FreedSpaceGoesToTheWaitingGroupAndNeedsNoFile`.
- **Cost:** that of bug 421.
