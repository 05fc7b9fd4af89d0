# Bug 503: a mirror target passes the check of a revert

- **Found by** an independent test.
- **Symptom:** a mirror target was deleted, the cluster reverted to format 4, and the topic restored. 1.3.0 then stored a
  producer's records in it.
- **Cause:** deleted topics do not block a revert, and `topic undelete` checked nothing. `revert --topic` skipped the check
  altogether.
- **Fix:** both use `find_topic_revert_blocker`, which also covers `max.message.bytes` above 8 MiB.
- **Test:** `tests/process/mirror/test_mirror_target_survives_revert.py`.
- **Cost:** such a topic can be restored only after a finalize.
