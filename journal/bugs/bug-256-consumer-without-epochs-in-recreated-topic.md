# Bug 256: kafka-python skips the first records of a recreated topic (a limit)

- **Found by** an independent test, once. It repeats whenever the new topic has reached the consumer's position before its next Fetch.
- **Symptom:** A consumer that had read 3 records of the old topic got only the last 3 of the new topic's 6, with no error.
- **Cause:** kafka-python 2.0.2 fetches by name and offset. It sends neither a topic ID nor a leader epoch, by which
  [other clients](../design/leader-epochs-of-recreated-topics.md) follow a recreation.
- **Test:** `tests/process/consumers/test_consumer_without_epochs_in_recreated_topic.py`. One case is an expected failure.

## Why no complete fix is possible

This holds while a new topic starts at offset 0, as in Kafka. It also covers a topic that `topic undelete` restores, whose offsets cannot change.

1. **No node can recognize the consumer.** Let it pause at offset 3 of the old topic, and send its next Fetch on a new connection. In a second run it
   is replaced by a process with the same client ID and address that seeks to offset 3 of the new topic. The cluster receives the same bytes in both runs, and must
   return offset 3 in the second. A record of each connection's topic IDs would cover only a consumer that keeps its connection.
2. **No response could correct it.** In the source of kafka-python 2.0.2, `PartitionRecords` drops the records below the requested offset. Only
   `OFFSET_OUT_OF_RANGE` moves the position, by `auto_offset_reset`. Its default is `latest`, which would skip all 6 records instead of 3.

An attempt covered a consumer that keeps its connection and resets to `earliest`: `FetchHistory` answered `OFFSET_OUT_OF_RANGE` once if a Fetch without an epoch
continued that connection's position in another topic. It refused valid positions too ([bug 2901](bug-2901-valid-offset-in-recreated-topic.md)), and was removed.

### The two histories

In both, one connection reads offset 0 of `events`, the topic is recreated and gets three records, and the same connection fetches offset 1 without an epoch.

| | Between the two requests, the consumer | The right answer |
|---|---|---|
| 1 | Does nothing | `OFFSET_OUT_OF_RANGE` |
| 2 | Seeks to offset 1 of the new topic, which sends nothing, or is assigned that commit through another node | The record at offset 1 |

The node receives the same bytes, and the cluster can have the same state. Kafka serves the record in both: its Fetch names a topic by ID only from version 13.
`test_position_in_deleted_topic_is_out_of_range` is history 1, and `test_consumer_continues_at_commit_of_new_topic` is history 2.

A new topic could avoid the skip by starting above the old one's end. That was rejected on paper: a mirror target must have its source's offsets,
the end is unknown after `--purge --force`, and a consumer that lagged would get a gap or the reset of point 2.

## A position from a commit without an epoch

An independent test showed the same skip with librdkafka 2.16, in 6 of 6 runs. `group reset` and the mirror commit no leader epoch, so a consumer that starts
at such a commit has none until it reads a record. Both tools now commit the epoch of the
record before the offset: a higher one would stop librdkafka's automatic commits, as in [bug 261](bug-261-revert-lowers-record-epochs.md).
The test is `test_reset_commits_a_leader_epoch`.
