# Answers from metadata that is behind

## Problem

A topic change is acknowledged once the node that took the request has it. Another node then called a new topic unknown
(E8), and by the same cause refused to delete or alter it, described old settings, and refused commits. OffsetFetch could
not tell a deleted topic from one that it had not heard of, and gave an error for both, on which Java throws (E4).

## Options

1. **Acknowledge after every node has the change.** It would also cover Produce and Fetch, but the slowest node would delay
   each change, and a paused one must be timed out. Not built.
2. **Answer every unknown topic with `LEADER_NOT_AVAILABLE`.** Clients could no longer learn that a topic does not exist.
3. **The reader catches up** (chosen). `cluster.sync_metadata` gets the version from a confirmed control primary and waits for
   it. The requests of a shard share one call. Only admin requests, lists of all topics, and requests that name something
   unknown pay for it. After 1 s, or without a control session, the answer is a retriable error. A list of all topics waits
   for only 100 ms, because kafka-python and sarama use it to find a new leader.

Metadata on the next node directly after CreateTopics, on a loaded machine: unknown for 307 of 1,500 topics with 1.2.4, and
for 0 of 1,500 now. The partition count in Metadata for a known topic can still trail, as in Kafka.

## Nodes that are down

Java sends ListGroups to every listed broker, and waited for a dead one until its timeout (E3). It now returned 15 to 26 ms
after a stop and two kills. A reset alone does not omit a node: a takeover resets peer connections, and librdkafka closes its
connections to a broker that is missing. None of 2,175 responses during a roll omitted one. A partition whose replicas are
all down has no leader, as in Kafka. Naming the answering node would hold that connection's other requests behind it.

Kafka's `LEADER_NOT_AVAILABLE` for that partition was a regression for kafkajs, which throws on any partition error in a
response. A producer had used a one-replica topic and a replicated one; after a node's death, its appends to the replicated
topic took 5 to 339 ms with 1.2.4, and all failed after 7 to 13 s with the error. Version 6, the highest that kafkajs sends,
therefore has the leader -1 without the error. Every other version agrees with Kafka.
