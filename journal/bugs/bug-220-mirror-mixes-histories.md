# Bug 220: the mirror can mix two histories

- **Found by** reading the design, in [mirror](../design/mirror.md).
- **Symptom:** a source that was replaced and refilled within 400 ms had records appended to the old copy before it was reported.
- **Cause:** one partition of each topic was verified, at most every 400 ms.
- **Fix:** every read is verified before it is appended, with its partition's last record. The first read of a partition uses its own first
  record and another partition of the topic. Records before the last one are still not compared. A cut-off node that has not learned of
  `promote` or `demote` is bug 119.
- **Test:** `test_source_that_is_replaced_right_after_an_append_adds_no_record` in `tests/process/mirror/test_mirror_progress.py`.
- **Cost:** each append waits for two ListOffsets and a fetch of the source. In three alternating runs of 6 s against 1.4.0, on an idle
  machine of 32 cores, the lag at 7,500 appends/s rose from 2.9-3.3 to 8.2-8.6 ms at p50, and from 4.9-5.7 to 12.0-12.8 ms at p99.
  24 partitions were copied at 1.40-1.70 million records/s, against 1.52-1.68.
