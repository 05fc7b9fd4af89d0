# Bug 207: A retry beyond the last 128 MiB gets a sequence error

- **Found by** reading `docs/internals/segments.md` against the promise that an idempotent producer gets no fatal error.
- **Symptom:** The retry of a stored batch, more than five batches and 128 MiB old, got `OUT_OF_ORDER_SEQUENCE_NUMBER`.
- **Cause:** A search that reached its size limit reported that the batch does not exist.
- **Fix:** The search reports that only once it has read everything since an earlier batch of the same producer, or since the
  log's start. A search that lasts 10 s ends with `REQUEST_TIMED_OUT`, which is retriable and leaves the outcome open.
- **Test:** `tests/process/producers/test_retry_beyond_search_limit.py`.
- **Cost:** Each of the at most 32 searches of an event loop can read for 10 s. A retry starts its search anew, so an original that
  is further away stays unknown until the producer's delivery timeout. An original that was deleted still gives the sequence error.
