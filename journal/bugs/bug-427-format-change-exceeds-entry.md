# Bug 427: with many topics, finalize and revert end the control primary

- **Found by** an independent test.
- **Symptom:** with 5,000 topics and a WAL of 12 MiB, each attempt ended a control primary with status 78 and the advice to empty
  its disk.
- **Cause:** the change was one delta with every topic, and `ClusterView::change_metadata` split only assignments.
- **Fix:** `split_delta` splits every collection of a delta, so `recover-metadata` and the mirror's changes are bounded too. Each
  part of a format change has the new level and no pending finalize. Putting the level into the last part of a finalize was
  considered and is unsafe: after a failover, `cancel_pending_finalize` would lower the floor below topics that were already
  raised. A finalize that names more topics than one entry can list is refused.
- **Test:** `tests/process/upgrades/test_format_change_with_many_topics.py`.
- **Cost:** a change above 1 MiB, or a quarter of the largest entry, is not atomic. After a failover, a repetition of the command
  completes it.
