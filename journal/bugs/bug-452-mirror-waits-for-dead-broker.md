# Bug 452: a following mirror stops copying commits after a source node dies

- **Found by** an independent test.
- **Symptom:** records were copied, but no commit for 150 s; `problem` named a timeout of ListGroups.
- **Cause:** librdkafka keeps asking a broker that it once knew, and the mirror retried with the same handle.
- **Fix:** each failed pass creates a new handle, which replaces the old one if it reaches the source. A new handle
  starts from `--from` and the brokers that the old one last saw, so it also works once all of `--from` are dead.
- **Test:** `tests/process/mirror/test_mirror_progress.py::test_commits_are_copied_after_a_source_node_died`.
- **Cost:** new connections after each failed pass.
