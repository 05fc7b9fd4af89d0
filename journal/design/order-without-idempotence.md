# Order without idempotence

## Problem

A batch without idempotence has no sequence, and every node accepts it. A producer whose metadata changes sends to the new leader
without waiting for the old one, so a delayed batch can be stored behind a later one ([bug 204](../bugs/bug-204-two-connections-order.md)).
The check of format 7 prevents that, but its refusals were expensive and did not always end:

- Producers that share a client ID refused each other for minutes, once one librdkafka producer was stuck on a node that only forwards.
- One refusal cost sarama and kafka-go two attempts, the error and then the closed connection. sarama has four.
- Metadata named up to three nodes for one failure: a substitute, the next primary, and the answering node for a client that polls.
  Each move cost another refusal.

The goals, by priority: no wrong order; refusals that end; no more errors than Apache Kafka; no error at all for a lone producer.

## The rule, and why it is safe

`partition::UnsequencedOrder` is the only place that admits a batch. Its test is that of 1.5.0: a batch is refused if a batch of the same
user and client ID was stored through another node after the connection's *reference point*. That is the connection's previous batch
for the partition, or else a time before its TCP handshake.

Suppose that a producer sends `a` and then `b`, and that `b` is stored first. A node keeps the order of one connection, and a producer
uses one connection to each node for a partition at a time, so `b` came through another node. `b` was sent after `a`, and so after `a`'s connection was
opened. Take the first batch of that connection that arrives after `b` is stored: `b` follows its reference point, so it is refused, and so
is every later one, including `a`. The argument uses no bound on a delay, no timestamp, no address and nothing that Metadata has named.

Every change of this release either adds refusals or changes only how one is reported:

| Change | Why the argument still holds |
|---|---|
| A misdirected connection, whose node would name another leader, counts as at least 1 s old | An earlier reference point only refuses more. |
| Such a connection stays open after a refusal | Its reference point becomes offset -1, which precedes every batch, also for the next primary and after a takeover. |
| It gets `NOT_LEADER_OR_FOLLOWER` | Only if its client counts that retry. librdkafka does not, and would reorder with `retries=0`, so it and every unknown software name get a close. |
| A close replaces the last response, if that has only refusals | The client learns less. A response with a stored batch is never dropped. |
| A handover commits the log time | The value is the primary's own log time, which never runs ahead of real time. |
| Format 8 replicates 65,536 rows | Fewer rows merge. A revert merges them as an eviction does. |

None but the last needs a format, and a primary of 1.5.0 obeys the first two.

## Why refusals end

A connection to the named leader is refused only for a batch through another node. Once the client ID appends at the leader, the old
connections to other nodes are refused by the rule. Their replacements are refused too, for as long as it appends there once a second. So no
further batch comes through another node, and each producer that follows Metadata loses at most one connection and one redirection.

A producer that keeps its metadata stays with its former leader without any error, until it or another one with its client ID moves.
Its refusal comes then, which can be minutes after the change of primary. Moving everyone at once, as Kafka does, would only add errors.

librdkafka can stay on a former leader although its metadata is right ("leader unchanged, not migrating away from preferred replica"). It
is recognized by returning on a new connection after a close. It then gets `KAFKA_STORAGE_ERROR`, the only error on which it both counts
a retry and refreshes, and that connection's next Metadata response shows the partition without a leader, which resets its choice. The request has to
reach that node, so this can take several refreshes. Any other producer that ignores Metadata waits while others of its client ID append, as in Kafka.

## Metadata

For a connection that may belong to a producer without idempotence, the rule for polling clients does not apply. If it has a software name, Metadata
also waits up to 250 ms for the successor of a leader that has exited. I first made every such client wait. In one SIGKILL a lone kafka-python 2.0.2
producer then failed 11 records instead of 5, probably because they accumulated in the one batch that is refused. Consumers and idempotent producers keep both the
[substitute and that rule](metadata-after-leader-exit.md), because a move costs them no error and they set the stall after a crash. They can therefore
still be told two nodes in turn, and any client can while a change propagates.

## A lone producer still loses one connection when it moves

This goal was not reached, because it contradicts the first. All of these were rejected by reasoning:

| Design | The history that it gets wrong, or its cost |
|---|---|
| Admit the first batch at the node that Metadata has named later | *A return:* the producer sends `a` to A, where it is delayed, moves to B and stores `b`; A leads again, and `a` arrives. A producer that follows Metadata back to A sends the same bytes. `BatchThatIsDelayedUntilItsPrimaryReturnsIsRefused` runs this. *A drain:* one response from a stale node, or one that is delayed, takes a client from B back to A in the same way. |
| The same, with the request's timeout as a bound on the delay | It covers no move within 30 s of a change, and a node that is cut off names its old leader without limit. |
| Tell producers apart by their address | A producer can reach two nodes from different addresses, as behind a pool of NAT addresses, and no node can exclude that. There is no case in which it cannot reorder. |
| Prove by TCP's acknowledgements that nothing is delayed | A proxy acknowledges for the client. |
| Close the connection to the new leader before Metadata names it | The client reconnects at once for its other partitions, before its last batches through the old leader are stored. |
| Exempt clients that never have two batches in flight | Nothing but a default client ID identifies them, which would be a switch. |
| Keep naming the old node while it runs | Most batches would be forwarded for good, and a rebalance would move no load. |

Retries hide the close from librdkafka and sarama. kafka-python 2.0 has none by default, and fails the requests in flight.

## Measurements

Three nodes on loopback, six partitions of three replicas for each row, and producers at up to 100 records a second. Node 2 is drained, stopped or killed, and
returns 8 s later. A "shared" row has two producers with the default client ID, and a further one starts after the event and after the return; a "lone" row has one with its
own ID. The machine's load average was 100 to 200 on 32 cores, so vrlog had `failure_timeout = "2s"`. 1.6.0 was an unoptimized build, and 1.5.0 and
Apache Kafka 4.4.0 were not. Kafka has no drain, and its node returned later. Each cell has two runs. The runs did not alternate, so small differences mean nothing.

| Drain / SIGTERM / SIGKILL | Counted | 1.5.0 | 1.6.0 | Kafka |
|---|---|---|---|---|
| kafka-python 2.0.2, shared | Failed | 36, 27 / 21, 21 / 24, 24 | 30, 29 / 22, 19 / 31, 39 | - / 54, 62 / 50, 488 |
| The same, lone | Failed | 0, 0 / 4, 8 / 5, 6 | 0, 0 / 6, 4 / 9, 15 | - / 15, 18 / 8, 151 |
| With a refresh every 2 s, shared | Failed | 17, 19 / 51, 31 / 46, 78 | 29, 20 / 20, 25 / 28, 24 | - / 56, 78 / 24, 474 |
| The same, lone | Failed | 5, 8 / 6, 8 / 8, 5 | 7, 9 / 6, 10 / 11, 12 | - / 22, 11 / 13, 143 |
| With retries, shared | Inverted | 2, 4 / 2, 3 / 2, 3 | 7, 4 / 3, 1 / 7, 8 | - / 31, 16 / 15, 26 |
| The same, lone | Inverted | 0, 0 / 0, 0 / 0, 0 | 0, 0 / 1, 1 / 2, 3 | - / 5, 6 / 3, 9 |
| librdkafka 2.0.2, shared and lone | Inverted | 0 | 0 | - / 4,529, 316 / 1,207, 5,352 |
| sarama 1.22.1, shared and lone | Failed | 0 | 0 | - / 3, 20 / 813, 941 |

These runs had no other failure or inversion, and no duplicate on 1.6.0. 1.5.0 had one duplicate (kafka-python) and Kafka 15 (librdkafka).

- **The gap to Kafka:** After a SIGKILL, kafka-python failed more records than in Kafka's better run: 9 and 15 against 8 alone, and 28 against 24 with refreshes.
- **The gap to 1.5.0:** kafka-python gained nothing except with shared IDs and refreshes, and did worse after a SIGKILL. The cause was not traced. The slower build and
  the withheld error are suspects.
- **sarama with 16 busy producers and six kills:** 0 failed records in two runs, against 786 with the default ID and 4 with unique IDs in one run of 1.5.0.
- **40 librdkafka producers after a site's power loss with a late boot:** no refusal from 25 s after the recovery, in three rounds.
- **kafka-go was not measured.** Debian's 0.2.1 sends only Produce version 2, which neither system accepts.

Two other ways to close a connection were built first, and had six runs each:

| Close | Result for kafka-python |
|---|---|
| 50 ms after the last response, without any further response | A lone producer failed only 2 to 6 records in a restart, but three runs with retries had duplicates, six in all. It probably sends before it reads, and then discards an old response with the close. |
| 50 ms after the refusal, without any further response | 4 to 13 inversions with a shared ID, and four duplicates. Without an error it keeps sending, and then reverses all those batches. |

## librdkafka and alternating leaders

A mock cluster named one of two leaders at random in each response, for librdkafka 2.0.2. Each case ran once.

| Case | Result |
|---|---|
| Eight default producers, 4 s of alternation, and then one leader. The other brokers close the connection. | Batches still went to a wrong broker 31 s later. Alternation causes the stuck producer, and closing does not end it. |
| The same, with `KAFKA_STORAGE_ERROR` and one response without a leader | The last such batch came 8 s after the alternation. |
| Three idempotent producers for 70 s, with lz4, some records of 900 KB, late responses, `socket.timeout.ms=4000` and a refresh every 20 ms | No abort and no hang, as with stable leaders. So it did not reproduce the assertion in `rd_kafka_msgq_deq` or the spinning thread of an earlier fault run. |
