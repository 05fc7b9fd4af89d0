# Bug 121: one full disk ends the time to undo a deletion

- **Found by** reading the documented limits, and reproduced by its regression test.
- **Symptom:** `topic undelete` failed after the disk of one of three replicas had been nearly full for a moment.
- **Cause:** Any member with a nearly full disk ended the delay of a purge or of a shorter retention, on every replica.
- **Fix:** A delay ends early only if a partition of the topic has no majority with space, so that appends on those nodes are about
  to fail. Dropping only the replica of the full node was rejected by reasoning: it leaves restorable records on fewer disks than
  acknowledged them.
- **Test:** `tests/regressions/test_121_full_disk_ends_undo.py`; `SafeguardTest.FullDiskPurgesADeletedTopic`.
- **Cost:** A single node stays full, and its groups have no spare member, until the delay ends or an operator uses `--purge`.
- **What remains:** With a majority of full disks, the space holds either the deleted records or new appends. No fix keeps both,
  and `test_nearly_full_disk_ends_the_delays_before_appends_fail` guards the promise that appends win. The primary of an older
  release deletes at once, which no later release can change. An undo for `user delete` and DeleteAcls was not attempted: none is
  promised, and it would keep revoked credentials.
