# Bug 523: a roll fails a connection's first batch for an idle partition

- **Found by** an independent test.
- **Symptom:** The batch gets `REQUEST_TIMED_OUT`, although its client ID used another node only long before the connection opened.
- **Cause,** by reading: A new primary resumes the log time at the last entry. The check of [bug 204](bug-204-two-connections-order.md)
  subtracts the connection's age from it, and gets a time before the old batch.
- **Attempt:** Admitting a batch at the primary's node by its timestamp avoided the error there. It was undone, because it
  [reordered records](bug-252-retry-after-change-of-node.md#timestamps).
- **Fix:** Before a planned handover, a primary that has stored such batches commits its log time with an `ExpireCommand` that expires
  nothing, if the committed one is more than 100 ms old. It needs no format. A crash still loses the time, and costs the connection one refusal.
- **Rejected by reasoning:** Continuing the log time from when a backup applied the last entry. An upgraded node applies that entry at its boot.
- **Test:** `tests/process/producers/test_first_batch_for_idle_partition.py`; `UnsequencedProducers.HandoversKeepTheAgeOfTheBatchesOfAnIdlePartition`.
- **Cost:** One entry for each handover of such an idle partition. It was not measured.
