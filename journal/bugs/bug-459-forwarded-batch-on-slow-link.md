# Bug 459: a large forwarded batch without idempotence is never acknowledged on a slow link

- **Found by** an independent test.
- **Symptom:** At 10 Mbit/s, 13 of 13 attempts to append 1 MB through a backup got `REQUEST_TIMED_OUT`.
- **Cause:** The batch had to reach the primary within `failure_timeout`, whatever its size.
- **Fix:** A batch whose order the partition checks, as from format 7, gets 4 us more for each byte.
- **Test:** `tests/process/producers/test_forwarded_batch_on_slow_link.py`.
- **Cost:** None measured.
- **What remains:** Below format 7 or with `acks=0`, only that timeout keeps the batch from being stored behind a later one. Measuring it
  up to the frame's first bytes would turn the refusal into bug 204.
