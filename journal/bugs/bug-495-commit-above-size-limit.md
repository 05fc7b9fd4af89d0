# Bug 495: the mirror and `group undelete` exceeded the size limit of a commit

- **Found by** an independent test.
- **Symptom:** on the small profile, both failed for good with `InvalidCommitOffsetSize` for 200 partitions with 4 KiB of metadata each. So did a mirror of 2,500 partitions, for its own progress.
- **Cause:** each sent all partitions in one OffsetCommit.
- **Fix:** `commit_in_parts` halves a request that gets that error. It does so before sending if the request exceeds 50,000 elements or the coordinator's
  `max_request_size`, which close the connection instead. It asks for that setting only above 64 KiB, the lowest value that a node accepts.
- **Test:** `tests/process/consumers/test_commit_above_size_limit.py`.
- **Cost:** such a commit is not atomic. A repeated command copies the rest.
