# Bug 453: OffsetFetch fails in a mixed cluster without a control quorum

- **Found by** an independent test.
- **Symptom:** a forwarding node answered COORDINATOR_LOAD_IN_PROGRESS for a live topic.
- **Cause:** the fix of bug 103 refuses while a commit names an unknown topic that is not marked as deleted, and a coordinator of 1.4.0
  marks none.
- **Fix:** the node asks the coordinator's node for its metadata version, which every release reports. If that is not newer than its
  own, it takes the deletions from its own metadata.
- **Test:** `tests/process/consumers/test_offset_fetch_in_mixed_cluster.py`.
- **Cost:** two round trips for such an OffsetFetch.
