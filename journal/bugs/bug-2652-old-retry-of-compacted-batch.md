# Bug 2652: an old retry of a compacted batch got a sequence error

- **Symptom:** A retry that five batches had overtaken got `OUT_OF_ORDER_SEQUENCE_NUMBER` once compaction had removed one of its records. A client then sends them as new ones.
- **Cause:** The search in the log required the original's record count.
- **Fix:** A batch with fewer records matches if the missing offsets are a gap, and its records equal those of the retry at their offset deltas.
- **If no record remains,** the retry gets a timeout. `DUPLICATE_SEQUENCE_NUMBER` would end it, but would also acknowledge the late first batch of [limit 205](bug-205-sequence-timer.md), which was never stored.
- **Test:** `Compaction.FindsTheOriginalOfAnOldRetryAmongItsRemainingRecords`.
