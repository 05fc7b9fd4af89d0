# Bug 252: a drain duplicates and reorders the records of producers that retry

- **Found by** the `origins` tester.
- **Symptom:** In six drains with about 52,000 records, kafka-python with `retries=10` stored 51 and 54 duplicates and 19 and 12 inversions
  in two runs. Format 6 had none.
- **Cause:** The check of [bug 204](bug-204-two-connections-order.md) refuses a batch and closes the connection. kafka-python discards a
  response that it reads together with the close, and repeats the stored batches of that request. It also retries several refused batches in
  reverse order.
- **Fix:** Partial. For a client without a software name, that close waits for 50 ms or the next request. One run then had 4 duplicates and
  23 inversions in 54,065 records. The check stays, because it cannot tell these batches from delayed ones, and without it acknowledged
  records are reordered with no error and no retry.
- **Test:** `tests/regressions/test_252_retry_after_change_of_node.py`.
- **Cost:** A request that such a client sends within those 50 ms fails with the close.
