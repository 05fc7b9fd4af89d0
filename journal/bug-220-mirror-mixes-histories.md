# Bug 220: the mirror can mix two histories

- **Found by** reading the design, in [mirror](mirror.md).
- **Symptom:** a source that was replaced and refilled within 400 ms had records appended to the old copy before it was reported.
- **Cause:** one partition of each topic was verified, at most every 400 ms.
- **Fix:** every read is verified before it is appended, with its partition's last record. The first read of a partition uses its own first
  record and another partition of the topic. Records before the last one are still not compared. A cut-off node that has not learned of
  `promote` or `demote` is bug 119.
- **Test:** `test_source_that_is_replaced_right_after_an_append_adds_no_record` in `tests/integration/mirror/test_mirror_progress.py`.
- **Cost:** each append waits for two ListOffsets and a fetch of the source.
