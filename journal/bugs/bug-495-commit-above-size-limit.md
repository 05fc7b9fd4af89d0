# Bug 495: the mirror and `group undelete` exceeded the size limit of a commit (partly open)

- **Found by** the `clients` tester.
- **Symptom:** on the small profile, both failed for good with `InvalidCommitOffsetSize` for 200 partitions with 4 KiB of metadata each. So did a mirror of 2,500 partitions, for its own progress.
- **Cause:** each sent all partitions in one OffsetCommit.
- **Fix:** `commit_in_parts` halves a request that gets that error.
- **Test:** `tests/process/consumers/test_commit_above_size_limit.py`.
- **Cost:** such a commit is not atomic. A repeated command copies the rest.
- **What remains:** the `names` tester saw once that a request above `max_request_size` gets no error but a closed connection, so it is never split.
