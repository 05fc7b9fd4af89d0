# Bug 426: an OffsetDelete in progress during a revert to format 4 aborts its node

- **Found by** an independent test.
- **Symptom:** the node ended with `format version=4 cannot hold a variant alternative`.
- **Cause:** the handler checked the format once. The query was encoded a round trip later, after the coordinator had supplied a
  fencing token.
- **Fix:** `query_partition` answers `UNSUPPORTED_VERSION` for any query that the version of that moment lacks. That covers its
  repetitions too.
- **Test:** `tests/process/consumers/test_offset_delete_during_revert.py`.
- **Cost:** none.
