# Bug 165: a late commit for a deleted topic is stored for its successor (a limit without epochs)

- **Found by** an independent test.
- **Symptom:** A librdkafka consumer had read 20 records. The topic was deleted and created again, and the consumer then committed. The group's next consumer read 30 of 50 records.
- **Cause:** A commit names its topic only by name. Kafka accepts such a commit too.
- **Fix:** From format 7, a topic that is created beside a deleted one of its name refuses a commit with a lower leader epoch than its own first, as after
  [an undelete](bug-255-undelete-under-a-used-name.md). The error is `FENCED_LEADER_EPOCH`.
- **Test:** `tests/process/consumers/test_late_commit_to_recreated_topic.py`.
- **Cost:** A consumer that follows the recreation can get that error until it has read a new record.

## After a purge or a rename

- **Found by** an independent test, and for `undelete --as` by another.
- **Cause:** Both left no record of the name.
- **Fix:** A hidden setting of the control topic holds the CRC-32C of the last 256 released names, in every format. It changes in the delta that removes the topic.
  A new topic with such a name refuses lower epochs. Other names accept them, because a consumer can bring them from another cluster. So does a topic that a
  mirror creates, unless a deleted or renamed topic of its name still exists. The mirror's own commits have no epoch.
- **The same mistake elsewhere:** An undelete did not notice a replaced topic that 1.4.0 had deleted, once that was purged. The purge now marks the predecessors too.
- **Cost:** Up to 2.3 KB in the metadata, and in the delta of each purge.

## Names that were forgotten

A full list of released names now matches every name, instead of dropping the oldest. That needs no new state, unlike a Bloom filter, and errs only by refusing
a commit with the epoch of another cluster. `merge_definitions` keeps the names of both histories, and a rename marks the predecessors.

## A member's commit without an epoch

An attempt let the coordinator remember which topics had the subscribed names when a generation began. Once one of them was deleted, it took a commit without an epoch
for any other topic as ambiguous.

| Option | Result |
|---|---|
| Rebalance at the deletion | Rejected on paper. Clients with epochs follow a recreation from its start today; a rebalance would reset them, by default to the end. |
| Refuse the ambiguous commit, and rebalance | Rejected on paper. The members find no commit, and those with the default policy skip what arrives during the rebalance. |
| The same, but store offset 0 where the new topic has no commit | Built, and removed. It rewound members whose commits were valid ([bug 5902](bug-5902-rewind-after-reset-in-recreated-topic.md)). |

## Why the rest is a limit

In both histories a member reads 3 records of `events`, the topic is recreated and gets 5, and the member commits offset 3 in the same generation.

| | Before that commit, the member | The right answer |
|---|---|---|
| 1 | Has read nothing of the new topic | A refusal |
| 2 | Has reset its position, and read 3 records of the new topic | Success |

Without an epoch the coordinator receives the same bytes. Reporting each Fetch to it would not help: a Fetch names no group or member, and a seek needs none.
The same holds for a topic that a mirror created after a purge, whose consumers bring any epoch from the source, and below format 7, which stores no lowest epoch.
Kafka accepts both commits: its OffsetCommit names a topic by ID only from version 10. History 1 is `test_late_commit_without_epoch_is_refused`, and history 2 is the test of bug 5902.
