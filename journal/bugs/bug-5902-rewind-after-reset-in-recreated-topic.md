# Bug 5902: a member that has reset its position in a recreated topic is rewound

- **Found by** an independent test of the fix of [bug 165](bug-165-late-commit-to-recreated-topic.md), before its release.
- **Symptom:** A member without leader epochs reset its position and read the new topic. Its first commit started a rebalance, and it read those records again.
- **Cause:** The coordinator took every commit without an epoch in that generation for a position in the deleted topic.
- **Attempt:** A position advances, so a commit below the group's last one in the deleted topic shows a reset. `GenerationTopics` accepts it, and the generation's later commits
  for that partition. A first commit of offset 0 is accepted too, because it skips nothing.
- **Cost:** A member that seeks backward in the deleted topic, and commits that after the recreation, skips records as in Kafka.
- **What it left:** Any other first commit, whose bytes equal those of a late one.
- **Fix:** The coordinator accepts every commit without an epoch again, as 1.5.0 and Kafka do. Commit `5a6d0932` has the last form of the rule.
  Answering without storing was rejected on paper: it would lose an acknowledged, valid commit.
- **Test:** `test_member_that_has_reset_its_position_reads_no_record_twice`, with and without an old commit.

## Measurements

One member with the policy `earliest` read and committed the old topic, read a new topic of 20,000 records, and committed. Each cell is the count of records that it
received from the new topic, in one run on three nodes.

| Client | Old records | 1.5.0 | With the rebalance | With the attempt |
|---|---|---|---|---|
| kafka-python 2.0.2 | 30,000 | 20,000 | 40,000 | 20,000 |
| kafka-python 2.0.2 | 100 | 19,900 | 40,000 | 40,000 |
| librdkafka 2.0.2 | 30,000 | 20,000 | 20,000 | 20,000 |
| librdkafka 2.0.2 | 100 | 19,900 | 40,000 | 40,000 |

librdkafka's commit after 30,000 old records failed in all three builds. The cause was not examined.

## Options that were not built

| Option | Reason |
|---|---|
| End the generation at the recreation | Members learn of that by their next heartbeat, by default within 3 s. They read the new topic meanwhile, and that commit is still ambiguous. |
| End it at the deletion | The new topic can have no commit yet, so members with the policy `latest` skip its first records. |
| Accept a commit above the deleted topic's end | This would cover the rows with 100 old records, but the coordinator does not know that end. |
| Accept a commit after a Fetch from the start | That Fetch reaches another connection and usually another node, so this needs a new message between nodes. |
