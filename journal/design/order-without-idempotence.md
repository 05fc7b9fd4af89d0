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
