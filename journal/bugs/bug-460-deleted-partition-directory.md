# Bug 460: a deleted partition directory is not repaired

- **Found by** an independent test.
- **Symptom:** after `segments/` was deleted below a running primary, fetches failed although two replicas were intact. At the next checkpoint the node exited.
- **Cause:** only a boot or a new segment created the directory.
- **Fix:** `sync_segment_directory` creates it again, durably. Repairs, the writer, deletions and checkpoint files use it, so a missing directory is
  treated like its missing files.
- **Test:** `tests/process/damage/test_deleted_partition_directory.py`.
- **Cost:** one `open` for each repair, and one directory listing for each checkpoint file.
