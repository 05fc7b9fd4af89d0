# Bug 475: missing segments were repaired uncompressed, and the repair filled the disk

- **Found by** an independent test.
- **Symptom:** 8.9 MB of lost segments became one file of 144 MB, and the repair continued below `min_free_space`.
- **Cause:** the offsets below the first file became one segment of layout 1. A lost file behind one of an older layout was
  repaired into that one. No repair checked the disk's space.
- **Fix:** boot restores the listed segments below the first file, and each listed change of layout. A new segment has the oldest
  replicated layout of its range, so the check of a revert covers it ([512](bug-512-repair-blocks-rollback.md)).
- **Test:** `tests/process/disks/test_repair_inflates_segments.py`.
- **Cost:** a file that an earlier release has repaired keeps its layout until it expires.

## A repair continued below `min_free_space`

The first fix also refused to extend a file on a full disk. That part is undone, because it was worse than the bug.

- **Found by** an independent test.
- **Symptom:** with all disks below `min_free_space`, a primary with one missing or truncated segment served none of that
  segment's records, although both backups had them. Release 1.4.0 repairs the file and serves.
- **Cause:** only the repair makes those records readable: damage causes no handover, and all members were equally full.
- **Second fix:** only a replica that is not the primary waits, and only if the damage reaches the end of its segment, as that of a
  missing or truncated file does. Damage inside a file is still repaired at once.
- **Tests:** `test_primary_repairs_while_all_disks_are_full` and `test_repair_waits_for_space`.
- **Cost:** a damaged backup cannot move to another disk of its node, so it waits until other replicas have left the full one.
