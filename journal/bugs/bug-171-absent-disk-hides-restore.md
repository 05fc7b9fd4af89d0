# Bug 171: a boot that lacks one disk hides a restore of the other

- **Found by** an independent test.
- **Symptom:** A partition's only member, or all three, rebooted on a snapshot of one disk. The second disk was unmounted, or had been removed from
  `data_directories` since the snapshot. Nothing asked for `confirm-restore`, and the offset of an acknowledged record was reused. With both disks, the restore is detected.
- **Cause:** The restored node record lists an absent volume, so `needs_new_disk_id` selects a new disk ID without marking the directory as restored.
  `describe_disk_rollback` then finds nothing: the ID is not retired, and the generation and the WAL positions belong to another ID.
  By reading, any other cause of a new ID hides a restore too.
- **Fix:** From format 8, [one position for each volume](../design/volume-positions.md).
- **Tests:** `VolumeRestore.*`, `tests/process/restore/test_absent_disk_hides_restore.py`.
