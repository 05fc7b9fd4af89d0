# Bug 523: a roll fails a connection's first batch for an idle partition

- **Found by** the `origins` tester.
- **Symptom:** The batch gets `REQUEST_TIMED_OUT`, although its client ID used another node only long before the connection opened.
- **Cause,** by reading: A new primary resumes the log time at the last entry. The check of [bug 204](bug-204-two-connections-order.md)
  subtracts the connection's age from it, and gets a time before the old batch.
- **Fix:** At the primary's node, the batch's timestamp now admits it ([bug 252](bug-252-retry-after-change-of-node.md)).
- **Open** for a forwarded batch. A primary could record its log time before a planned handover, which was not tried. The check stays, because
  one retriable error is less harmful than reordered records.
- **Test:** `tests/regressions/test_523_first_batch_for_idle_partition.py`. Its forwarded case is an expected failure.
