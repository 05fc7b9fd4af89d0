# Bug 4981: a Java group stops reading a partition after a cold start

- **Symptom:** After all nodes were down, the leader of a Java 4.4.0 group assigned only some partitions, without an error, until `metadata.max.age.ms` had passed.
- **Cause:** Two Metadata responses in turn. A booting node without a peer reports `LEADER_NOT_AVAILABLE` for the topic, and sent the topic ID with it. Java
  then discards its cached partitions, and keeps the ID and the last leader epochs. The next response has the epoch 0 for a partition whose primary has not
  reported. `Metadata.updateLatestMetadata` answers a lower epoch with the cached partition, which no longer exists, and requests no refresh.
- **Second cause:** With the first one fixed, the real client was assigned the partition and still did not read it. Its commit had a higher epoch than Metadata, so it
  had no leader with which to validate its position. In that state it refreshes once, and then only after `metadata.max.age.ms`.
- **Fix:** The topic's error has no topic ID unless the request named it. From 2.8, Java takes the next response's ID for a new topic and accepts any epoch, also one that
  is known but old. While a node knows no epoch, Java gets `LEADER_NOT_AVAILABLE` for the partition. Before 2.8 it gets no leader either.
- **Tests:** `tests/kafka/test_cold_start.py` with the real client, `test_leader_epoch_after_cold_start.py`, `Metadata.ErrorForTopicHasOnlyTheRequestedTopicId` and
  `Metadata.UnknownEpochMakesJavaRepeatItsRequest`. Java before 4.4.0 was not run.

## Answers for an unknown epoch

By the clients' source. librdkafka 2.0.2 ignores leader epochs.

| Answer | Java | librdkafka 2.16 | Used for |
|---|---|---|---|
| A replica, epoch 0 | Both causes above | Keeps its cached leader, or is fenced and refreshes | All but Java |
| A replica, epoch -1 | Skips the validation and sends no epoch in Fetch, so it misses a truncation, as after a restore | Sends the epoch 0 in Fetch, is fenced, and validates | None |
| A replica, epoch 0, `LEADER_NOT_AVAILABLE` | Produces through that replica, validates, and refreshes until the error ends | Not needed | Java from 2.8 |
| No leader, epoch -1 | Forgets its epoch, refreshes, and validates later. Without a control quorum, producers wait for the node's rate-limited lookups. | Waits for a leader | Java before 2.8 |

The first guess was that -1 is the fix, so the first test required -1 or a higher epoch for every client. It now requires that as Java 2.7.

A node cannot tell that a known epoch is old, and reports it without an error, as a lagging Kafka broker does. By reading, a Java consumer whose one refresh after its
OffsetFetch gets such an epoch also waits for its next refresh. That was not reproduced.
