# Bug 165: a late commit for a deleted topic is stored for its successor (partly open)

- **Found by** the `takeovers` tester.
- **Symptom:** A librdkafka consumer had read 20 records. The topic was deleted and created again, and the consumer then committed. The group's next consumer read 30 of 50 records.
- **Cause:** A commit names its topic only by name. Kafka accepts such a commit too.
- **Fix:** From format 7, a topic that is created beside a deleted one of its name refuses a commit with a lower leader epoch than its own first, as after
  [an undelete](bug-255-undelete-under-a-used-name.md). The error is `FENCED_LEADER_EPOCH`.
- **Test:** `tests/regressions/test_165_late_commit_to_recreated_topic.py`.
- **Cost:** A consumer that follows the recreation can get that error until it has read a new record.
- **What remains:** Formats below 7, commits without an epoch, and a topic that was purged first, which is an expected failure. After a purge the name is forgotten. Every later
  topic would have to refuse low epochs, also those that a consumer brings from another cluster. That was not tried.
  The tester also showed that an undelete has no such protection if 1.4.0 deleted the topic that it replaces, and that one was purged. Only a live successor marks its predecessors.
