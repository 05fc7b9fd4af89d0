# Request routing and forwarding

## Problem

Stock clients back off for 100 ms or more after any error, so a handover must cause none. A former
primary must therefore forward appends, without repeating or reordering them: a producer without
idempotence has no other protection. A connection on one shard that writes to a group on another shard
has the same ordering problem.

## Options

The first three were rejected by reasoning, before any code; they have no measurements.

1. **Route on the group's home shard.** The connection's shard posts each request there. When an append
   fails with an unknown outcome, its successors may already be in the queue between the shards, and would
   be executed after the failure. Closing that gap needs a second fencing protocol.
2. **Fence with the view number.** The primary accepts a request only in the view that it names. A sender
   can hear of a view before its primary has entered it. Refusing that request and accepting the next one
   reorders them, and holding it needs an expiry that has the same effect.
3. **A sequence number for each sender.** Correct, but the primary then keeps and expires state for each
   sender and group.
4. **An admission token** (chosen). The sender first probes, and gets a random token from a replica that
   already leads. The primary replaces the token whenever it drops anything, so a refusal is final for
   that token, with no state for each sender. One `Route` class serves the same shard, other shards and
   other nodes. The cost is one more round trip for each handover.

`tests/unit/node/router_test.cpp` checks order and exactly-once execution through random handovers.

## Always forward

A grace period after which the node answers `NOT_LEADER_OR_FOLLOWER` would only postpone the client's
back-off. Stock clients refresh their metadata every 5 to 10 minutes, so the node forwards for as long as
they send to it. In a roll the primaries return within seconds, and most clients never move.

## Stale requests

Forwarding for ever had a flaw (defect B7). `max.in.flight=1` limits a connection, not a partition: a client whose
metadata changes sends its next record to the new leader, while the previous one waits in a paused node. That node
then forwarded it, and both were acknowledged in the wrong order. Kafka's former leader refuses it.

| Option | Result |
|---|---|
| Never forward without idempotence | Every handover fails the sends of kafka-python, which does not retry. |
| Refuse a request that is older than a limit | A request from the socket buffer of a paused process looks new. A view change that is merely slow would fail requests, although no client had another leader to use. |
| Fail the whole route | Idempotent producers would back off for nothing. |
| Refuse only after a loss of contact | Chosen. |

`InterruptionMonitor` notices a pause of the event loop, silence of all peers, and silence of the node that a request
waits for. The first two affect the connections that existed then, for as long again as the interruption lasted, because
TCP can retransmit that late. A delay between two nodes is invisible to the sender, so from format 4 a forwarded request
has a deadline on the receiver's clock, which each reply carries. A late request changes the admission token, and its
sender decides again. A wrong clock offset therefore costs one round trip, not an error.

The first version answered `NOT_LEADER_OR_FOLLOWER`, as Kafka does. librdkafka 2.0.2 still reordered one of 1,521 records in five
pauses, with no error: it repeats such a batch without counting a retry. The answer is therefore `REQUEST_TIMED_OUT`.

From format 7, the partition also [checks the order itself](../bugs/bug-204-two-connections-order.md), for a delay of any length.
