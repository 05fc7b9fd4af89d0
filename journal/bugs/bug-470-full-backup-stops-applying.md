# Bug 470: a backup with a full disk stopped applying, and then led without serving

- **Found by** the test of [bug 467](bug-467-small-entries-fill-wal.md), in 2 of 20 runs.
- **Symptom:** after a view change on full disks, the new primary was at `commit_op` 13 and `applied_op` 3, and answered every Fetch with `NOT_LEADER_OR_FOLLOWER`.
- **Cause:** a backup that falls behind to save space starts state transfers, only to delete expired records. If the donor had no new record, the transfer went on
  to load the snapshot. Nothing is applied until that snapshot's checkpoint is durable, and the disk had no space for it.
- **Fix:** on a full disk, a transfer installs its snapshot only if the replica needs entries that no peer caches.
- **Test:** `tests/process/disks/test_full_backup_stops_applying.py`.
- **Cost:** the repair of a state with a wrong digest waits for disk space.
