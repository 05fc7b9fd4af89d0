# Bug 520: an interrupted move between disks leaks its partial copy

- **Found by** an independent test.
- **Symptom:** a node was killed during a move and booted without the source disk. The target's `incoming/` kept its 28 MB through the
  refill and another restart.
- **Cause:** only the end of the move or the removal of the replica deleted that directory, and the refill keeps the placeholder's
  directory.
- **Fix:** a boot deletes it. No boot continues a copy, and the directory is renamed before the source is marked.
- **Test:** `tests/process/disks/test_interrupted_move_leaks_files.py`.
- **Cost:** none.
