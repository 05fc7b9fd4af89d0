# Bug 129: replacing disks one at a time destroys a restorable topic

- **Found by** an independent test.
- **Symptom:** The cluster was healthy and "safe to restart" 3 s after each replacement, while a deleted topic was still being
  refilled. After the third, `topic undelete` restored an empty partition without a primary.
- **Cause:** Health, readiness and restart permits skipped every deleted topic.
- **Fix:** A deleted topic counts like any other until it is purged, and the messages of the control group name its purge command.
  Counting it only during a refill was rejected by reasoning: a group that has no primary reports no refill.
- **Test:** `tests/process/topics/test_deleted_topic_counts_for_safety.py`.
  `TopicDeletionTest.ForcedPurgeFreesTheNameOfALostTopic` asserted the old rule, and now expects one unhealthy group before the
  purge and none after it.
- **Cost:** Deleting a topic that has lost its majority makes the cluster healthy only with `--purge`.
