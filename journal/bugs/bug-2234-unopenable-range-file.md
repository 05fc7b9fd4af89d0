# Bug 2234: a range file that could not be opened was no damage

- **Found by** an independent test, which cleared the inode of a range file. 1.6.0 has it too.
- **Symptom:** That member could not read those offsets, but the cluster was healthy and safe to restart.
- **Cause:** The fix of [4208](bug-4208-unopenable-segment.md) covered only segments.
- **Fix:** Reads and verifications of range files use the same `is_unopenable`, and report the damage.
  In the first attempt, the repair then failed to replace the file, and that I/O error stopped the node. The repair now writes no copy while the file is unopenable.
- **Not fixed:** As in 4208, the copy is repaired only once the file can be opened or is gone.
- **Test:** `Compaction.ReportsAFileThatThePrimaryCannotOpen`.
