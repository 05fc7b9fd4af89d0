# Bug 475: missing segments were repaired uncompressed, and the repair filled the disk

- **Found by** the `endurance` tester.
- **Symptom:** 8.9 MB of lost segments became one file of 144 MB, and the repair continued below `min_free_space`.
- **Cause:** the offsets below the first file became one segment of layout 1. A lost file behind one of an older layout was
  repaired into that one. No repair checked the disk's space.
- **Fix:** boot restores the listed segments below the first file, and each listed change of layout. A new segment has the oldest
  replicated layout of its range, so the check of a revert covers it ([512](bug-512-repair-blocks-rollback.md)). On a full disk a
  repair still overwrites damage, but appends to no file.
- **Test:** `tests/regressions/test_475_repair_inflates_segments.py`.
- **Cost:** a missing or truncated file stays damaged while its disk is full, as a state transfer waits. A file that an earlier
  release has repaired keeps its layout until it expires.
