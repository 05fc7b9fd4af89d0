# Bug 4239: a KafkaJS consumer does not resume a partition that had no leader

Open.

- **Found by** an independent test: the only replica of a partition was down for 5 s, and KafkaJS 2.2.4 had not read it 90 s after its return. By the client's code that lasts until `metadataMaxAge`. It resumes with Kafka 4.4.
- **Cause:** `describe_partition` gives Metadata version 6 the leader -1 without `LEADER_NOT_AVAILABLE`. KafkaJS caches that, has no fetcher for node -1, and refreshes only after an error.
- **Proposed fix:** Name the answering node instead, whose `NOT_LEADER_OR_FOLLOWER` makes the consumer refresh. A new connection does not show whether it is a producer's, so check the effect on those.
- **Test:** `tests/process/consumers/test_kafkajs_after_leaderless_partition.py`.
