# Bug 217: a new mirror process never copies a lowered commit

- **Found by** an independent test.
- **Symptom:** after `group reset` from 80 to 20 in the source, the mirror exited with 0 and the target kept 80.
- **Cause:** the mirror knew its own commits only from memory, and counted a kept commit as copied.
- **Fix:** before it commits for a group, the mirror stores the old and the new offset in a group of its own. It lowers only such an offset,
  after reading the source's commit again, and reports any other higher one.
- **Test:** `test_new_process_copies_lowered_commit_and_reports_kept_one` in `tests/process/mirror/test_mirror_progress.py`.
- **Cost:** one more group in the target for each copied one, and two more requests when its offsets change. That group expires after 35
  days without a change, as the copied one does.
