# Bug 165: a late commit for a deleted topic is stored for its successor (partly open)

- **Found by** the `takeovers` tester.
- **Symptom:** A librdkafka consumer had read 20 records. The topic was deleted and created again, and the consumer then committed. The group's next consumer read 30 of 50 records.
- **Cause:** A commit names its topic only by name. Kafka accepts such a commit too.
- **Fix:** From format 7, a topic that is created beside a deleted one of its name refuses a commit with a lower leader epoch than its own first, as after
  [an undelete](bug-255-undelete-under-a-used-name.md). The error is `FENCED_LEADER_EPOCH`.
- **Test:** `tests/process/consumers/test_late_commit_to_recreated_topic.py`.
- **Cost:** A consumer that follows the recreation can get that error until it has read a new record.

## After a purge or a rename

- **Found by** the `takeovers` tester, and for `undelete --as` by the `clients` tester.
- **Cause:** Both left no record of the name.
- **Fix:** A hidden setting of the control topic holds the CRC-32C of the last 256 released names, in every format. It changes in the delta that removes the topic.
  A new topic with such a name refuses lower epochs. Other names accept them, because a consumer can bring them from another cluster. So does a topic that a
  mirror creates, unless a deleted or renamed topic of its name still exists. The mirror's own commits have no epoch.
- **The same mistake elsewhere:** An undelete did not notice a replaced topic that 1.4.0 had deleted, once that was purged. The purge now marks the predecessors too.
- **Cost:** Up to 2.3 KB in the metadata, and in the delta of each purge.

## What remains

- Formats below 7, and a purge by 1.4.0.
- A commit without an epoch, which is the expected failure. Its bytes equal those of a valid commit.
- A name that precedes the last 256, and a topic that a mirror creates after a purge.
- Two cases of the `names` tester, for which no fix was tried: `merge_definitions` drops the released names of the merged copy, and `restore_topic` marks no predecessor
  when it renames a topic that 1.4.0 deleted.
