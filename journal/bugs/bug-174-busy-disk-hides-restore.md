# Bug 174: appends to one disk hide a restore of the node's other disk

- **Found by** an independent test.
- **Symptom:** A partition's only member had a quiet partition on one disk and a busy one on the other. It went down under load, and rebooted with the first disk
  on a snapshot of the same generation. Nothing asked for `confirm-restore`, and the offsets of acknowledged records were reused. Without the load, the restore is detected.
- **Cause:** `sum_positions` adds each shard's WAL positions over the disks. What the busy disk wrote after the last report exceeds what the restored disk lost,
  so `describe_disk_rollback` sees no decrease. Only the bytes matter, not the snapshot's age.
- **Fix:** From format 8, [one position for each volume](../design/volume-positions.md).
- **Tests:** `VolumeRestore.IsDetectedBesideABusyVolume`, `tests/process/restore/test_busy_disk_hides_restore.py`.
