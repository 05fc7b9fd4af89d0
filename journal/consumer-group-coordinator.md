# The consumer-group coordinator

## Problem

A roll moves every coordinator partition and every connection, and must cause no rebalance. A commit must be as
durable as an append.

## Decisions

The alternatives were compared by reasoning and not built.

| Question | Rejected | Chosen |
|---|---|---|
| What is replicated | Every request, with the rebalance protocol in `apply_entry`: each fix to the protocol would be a format change. Offsets only: each failover would be a rebalance. | The group's record at each change of phase or loss of a member. Timers and waiting requests exist only on the primary. |
| When a response is sent | A rule for each request. | After everything proposed before it is applied, or after a leadership check. Only a successful heartbeat skips this. |
| A request at the wrong node | `NOT_COORDINATOR`, after which some clients rejoin. | It is forwarded. |
| A JoinGroup that waits during a takeover | Waiting for it, which can take minutes, or failing it. | Its bytes travel with the socket. The new member ID derives from them and from the session, so the repeat is the same member. |
| Key of an offset | The topic name: a recreated topic would inherit offsets. | The topic ID. |
| Expiry of offsets | Timestamps, which one clock jump expires. | The primary proposes an entry after each hour of monotonic time. Failovers only make expiry later. |

Kafka messages double as the coordinator's request types: their field lists convert to format field lists, so the
schema fingerprint covers them without a second declaration.

## Result

librdkafka (eager and cooperative), kafka-python, kafkajs and sarama each go through a roll of all three nodes with
no rebalance, error or duplicate (`test_roll_causes_no_error_or_rebalance`).

## Open: an outdated commit overwrote a later one

`test_connected_majority_serves_during_partition[5]` failed once: commits of offsets 8 and 29 were
acknowledged in that order, and a later fetch returned 8. Other partitions kept their commits, so the
commit of 8 was probably applied twice. The logs do not show the path of the second copy. Two are possible:

1. A node that was cut off held the commit while the client repeated it elsewhere, and sent it after the
   partition healed. A commit is now not sent once it has been held for 500 ms. No test isolates this yet.
2. A forwarded commit waited in a TCP connection to a primary whose admission token stayed valid. This is
   not fixed. It needs fencing at the coordinator, and probably a schema change.

The test is unchanged, and can fail again until the second path is closed.
