# Bug 523: a roll fails a connection's first batch for an idle partition

- **Found by** the `origins` tester.
- **Symptom:** The batch gets `REQUEST_TIMED_OUT`, although its client ID used another node only long before the connection opened.
- **Cause,** by reading: A new primary resumes the log time at the last entry. The check of [bug 204](bug-204-two-connections-order.md)
  subtracts the connection's age from it, and gets a time before the old batch.
- **Attempt:** Admitting a batch at the primary's node by its timestamp avoided the error there. It was undone, because it
  [reordered records](bug-252-retry-after-change-of-node.md#timestamps).
- **Open.** A primary could record its log time before a planned handover, which was not tried. The check stays, because
  one retriable error is less harmful than reordered records.
- **Test:** `tests/process/producers/test_first_batch_for_idle_partition.py`, an expected failure.
