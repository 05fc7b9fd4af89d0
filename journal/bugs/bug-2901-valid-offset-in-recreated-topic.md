# Bug 2901: a valid offset of a recreated topic is out of range

- **Found by** an independent test of the fix of [bug 256](bug-256-consumer-without-epochs-in-recreated-topic.md), before its release.
- **Symptom:** kafka-python 2.0.2 read the start of a topic of 5,000 records and gave up the partition. The topic was created again with 4,000 records,
  and the consumer was assigned the partition at its group's commit of 3,000. It reset to `latest` and skipped 1,000 records, in 2 of 2 runs.
  It read offset 3,000 with 1.5.0, and also if it had not read the deleted topic.
- **Cause:** `FetchHistory` took every offset from the last Fetch up to the deleted topic's end for a position in that topic. For a consumer that lagged, that is most of the log.
- **First attempt:** The range ends with the batches that the connection last read, because no position can have advanced further.
- **Second attempt:** The ListOffsets for the latest offset that follows the refusal on its connection returns at most the refused offset. A consumer with the default policy
  therefore continues where it did with 1.5.0. Returning the start was rejected on paper: a consumer with a valid commit would repeat the whole topic.
  A Fetch at the offset that ListOffsets has just returned is never refused. Any other offset still is, because a stale consumer can ask for the end to measure its lag.
- **Rejected on paper:** An OffsetFetch or a rejoin as proof of a new position. Clients send those on a separate connection, usually to another node.
- **What they left:** A commit or a seek inside that range has the same Fetch as a continued position. For a consumer at the end of the deleted topic, the range is one offset.
  The policy `earliest` then repeats records, and `none` reports the error. `latest` skips records only if its ListOffsets uses another connection.
  Asking the coordinator was not tried: a Fetch names no group, and a seek has no commit.
- **Fix:** The refusal is removed, so every Fetch is answered as by 1.5.0. No narrower range can be right, because
  [the two histories](bug-256-consumer-without-epochs-in-recreated-topic.md#the-two-histories) need only one offset. Commit `5a6d0932` has the last form of the rule.
- **Tests:** `test_commit_of_new_topic_is_served_after_a_lagging_read`, and `test_consumer_continues_at_commit_of_new_topic` with each reset policy.
