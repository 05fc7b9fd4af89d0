# Bug 218: records restored by `undelete-records` are never mirrored

- **Found by** an independent test.
- **Symptom:** the copy began at offset 90. After the source had restored offsets 0 to 89, the mirror exited with 0 without them.
- **Cause:** nothing recorded where the copy began.
- **Fix:** the progress of [bug 136](bug-136-failback-omits-records.md) holds that offset, and a source that starts below it is refused. A
  log cannot be extended at its start.
- **Test:** `test_refuses_records_that_were_restored_below_the_copy` in `tests/process/mirror/test_mirror_progress.py`.
- **Cost:** the topic must be copied anew. In a target that 1.4.0 began, records that were restored before the first run of this release
  look like records that the target's retention removed.
