# Bug 216: the mirror skips expired records silently

- **Found by** an independent test.
- **Symptom:** retention emptied both sides while the mirror was stopped. The next run skipped 100 records with status 0.
- **Cause:** every empty partition was moved to the source's start.
- **Fix:** only a partition that was never started is moved. Its destination is stored first, in the progress of [bug
  136](bug-136-failback-omits-records.md), since a skip can take several batches.
- **Test:** `test_refuses_expired_records_after_emptied_partition` in `tests/process/mirror/test_mirror_progress.py`.
- **Cost:** none beyond that bug's.
