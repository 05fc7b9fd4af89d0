# Bug 174: appends to one disk hide a restore of the node's other disk (open)

- **Found by** the `upkeep` tester.
- **Symptom:** A partition's only member had a quiet partition on one disk and a busy one on the other. It went down under load, and rebooted with the first disk
  on a snapshot of the same generation. Nothing asked for `confirm-restore`, and the offsets of acknowledged records were reused. Without the load, the restore is detected.
- **Cause:** `sum_positions` adds each shard's WAL positions over the disks. What the busy disk wrote after the last report exceeds what the restored disk lost,
  so `describe_disk_rollback` sees no decrease. Only the bytes matter, not the snapshot's age.
- **No fix was tried.** The tester's idea is to report one position for each directory ID and shard, which also covers the unmounted disk of
  [bug 171](bug-171-absent-disk-hides-restore.md). That changes a format.
- **Test:** `tests/process/restore/test_busy_disk_hides_restore.py`, an expected failure that depends on the time since the last report.
