# Bug 528: a rollback to 1.4.0 leaks the saved pages of expired segments

- **Found by** an independent test: 80 `.tail` files without a segment, after an hour of rolls and rollbacks.
- **Symptom:** Each such file kept an inode and up to 8 KiB until its replica was deleted.
- **Cause:** Release 1.4.0 removes a segment without its `.tail` and `.patch` files. This release removed them only with a segment that it had listed.
- **Fix:** The job that removes segments also removes all saved pages below both the first segment and the committed start offset.
  Those of a missing segment with retained records stay, because a repair can use them.
- **Test:** `tests/process/damage/test_orphaned_saved_pages.py`, `TornPage.RetentionRemovesOnlyExpiredSavedPages`.
- **Cost:** One directory listing in the background for each deletion of segments. The files of an idle partition stay until its next deletion.
