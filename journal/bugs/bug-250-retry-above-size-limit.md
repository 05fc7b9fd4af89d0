# Bug 250: the retry of a stored batch gets `MESSAGE_TOO_LARGE`

- **Found by** an independent test.
- **Symptom:** An idempotent batch of 8.2 MB was stored, and its retry after `upgrade revert` or a lower `max.message.bytes` got that
  final error.
- **Cause:** Both size checks preceded the producer table.
- **Fix:** The node sends only the header of an oversized idempotent batch to the partition. Once its earlier proposals are applied, the
  partition answers with the original's offset or with the error. A primary of 1.4.0 calls the header invalid, which becomes the
  same error as before. A search of the log was rejected by reasoning: for a batch that was never stored, it can time out on every retry.
- **Test:** `tests/process/producers/test_retry_above_size_limit.py`.
- **Cost:** The refusal of an oversized idempotent batch needs a primary and a confirmation of its leadership.
