# Bug 206: A retry within the last 128 MiB gets a sequence error

- **Found by** an independent test.
- **Symptom:** The retry of a stored batch, 95 to 105 MiB from the log's end, got `OUT_OF_ORDER_SEQUENCE_NUMBER`.
- **Cause:** The search reads each range forwards, and spent its limit of 128 MiB on the oldest part of the last range.
- **Fix:** The limit is gone. See [bug 207](bug-207-retry-beyond-search-limit.md).
- **Test:** `tests/process/producers/test_retry_within_search_limit.py`.
- **Cost:** That of bug 207.
