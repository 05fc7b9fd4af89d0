# Bug 430: one validate-only CreateTopics causes hundreds of view changes

- **Found by** an independent test.
- **Symptom:** a dry run of 3,000 topics with 10,000 partitions stalled nodes for up to 2 s.
- **Cause:** that of [bug 429](bug-429-bulk-topic-creation.md). A dry run never reaches the cluster's limit of partitions.
- **Fix:** that bug's queue, which submits such large changes one at a time.
- **Test:** `tests/process/topics/test_dry_run_creation.py`.
- **Cost:** the request takes one round trip for each topic.
