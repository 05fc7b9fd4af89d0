# Bug 453: OffsetFetch fails in a mixed cluster without a control quorum

- **Found by** the `sequence` tester.
- **Symptom:** a forwarding node answered COORDINATOR_LOAD_IN_PROGRESS for a live topic.
- **Cause:** the fix of bug 103 refuses while a commit names an unknown topic that is not marked as deleted, and a coordinator of 1.4.0
  marks none.
- **Fix:** none yet; it is open. The refusal stays because the wrong answer that it replaced is worse.
- **Test:** `tests/regressions/test_453_offset_fetch_in_mixed_cluster.py`.
- **Cost:** none.
