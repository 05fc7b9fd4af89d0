# Bug 205: A timer lets an idempotent producer's second batch overtake its first (a limit)

- **Found by** a review of the documented limits. An independent test showed it in a recreated topic.
- **Symptom:** The second batch is stored after 250 ms or 30 s, and the first then gets `OUT_OF_ORDER_SEQUENCE_NUMBER`.
- **Cause:** A partition that does not know a producer gets the same request in two cases: the earlier batch is delayed, or it was
  acknowledged by a topic that is now deleted, or before the producer expired. Only the client knows which.
- **Attempt:** `ProducerTable::resume_producer` never accepted. This bug's test then passed. But an idempotent librdkafka producer whose topic
  was recreated stalled for its whole `message.timeout.ms` (20 s in that run; the default is 5 minutes) and failed its record. It now
  continues after 0.3 s. A producer that returns after its expiry takes the same path. The change was not adopted, because it turns an
  error after a rare delay into a stall and an error in plain use. [Asking the client](../design/producer-sequences.md#unknown-producers) with
  `UNKNOWN_PRODUCER_ID` is fatal for KafkaJS and librdkafka.
- **Not tried:** Never accepting from a producer whose ID was issued after the topic's creation, and has not expired. That needs a
  replicated record of the IDs issued by then, and leaves the timer for all older producers.
- **Test:** `IdempotentProducer.*` in `tests/scenarios`. The case of 30 s is an expected failure.
- **Review of the untried idea:** An ID does not show when it was issued. Its block belongs to a process, which counts on its own, so a topic's
  creation would need the counter of every node, also of one that is cut off. A primary also forgets producers without a trace in a
  restore, after a revert below format 4, and beyond 1,024 expired blocks. Never accepting would stall those for good. The idea was
  therefore not built. The bug loses and reorders no acknowledged record, because the first batch gets an error.
- **Second attempt:** Never accepting where nothing suggests a forgotten producer: from format 4, with no expired ID that covers it, no other
  topic of that name, and no raised leader epoch, which marks a deleted topic or a restore. It was built and not committed.

  | Case, one run each | With the timer | With the attempt |
  |---|---|---|
  | The first batch is 33 s late in a new cluster | Error 45 | Stored at offset 0 |
  | An idempotent librdkafka producer is idle while its topic is purged and recreated at format 3, and the cluster is upgraded and finalized | Its next record is stored after 30 s | It fails after its whole `message.timeout.ms` of 50 s |

  A partition does not record whether its history includes an older format, so it cannot know that it has forgotten nobody. The attempt would
  turn an error after a rare delay into a permanent stall without any fault, and would not help any topic created after a cluster's first purge.
- **Fix for the 250 ms:** The ID does not show when it was issued, but the epoch can. InitProducerId returns eight times the ID of the newest
  recreated topic, modulo 2,048, and a partition gives a producer that is newer than its topic the whole 30 s. The factor leaves room for clients that
  raise their epoch: with the plain ID, one such step would make an old producer look new, and stall it for 30 s. The epoch selects only a timeout, and
  stays 0 in a cluster that has recreated no topic, and below format 7. Any other costs up to two bytes in each batch of a compact segment.
- **What remains:** The 30 s, for the reason of the second attempt.

## Why the 30 s are a limit

In both histories a partition of a new cluster has never seen producer P, whose ID the cluster has issued. It gets P's batch with sequence 1, again and again.

| | P's batch with sequence 0 | The right answer |
|---|---|---|
| 1 | Is delayed in the network | Wait for it. |
| 2 | Was acknowledged by the cluster that had this address before, such as a mirror's source, which had issued the same ID | Store the batch. P never sends its predecessor again. |

No state of the partition separates them, so a field that says "has forgotten nobody" would not end this, and every finite wait is wrong for some history 1.
Expiry, a recreated topic and a restore are further forms of history 2. Kafka waits for no time at all: `ProducerAppendInfo.checkSequence` accepts any sequence
of a producer that it does not know, except in a transaction of version 2. No acknowledged record is lost or reordered in either system.
