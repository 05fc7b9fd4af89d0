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

## An outdated commit overwrote a later one

`test_connected_majority_serves_during_partition[5]` failed in about one of six runs of the suite: commits of
offsets 8 and 29 were acknowledged in that order, and a later fetch returned 8.

`tests/process/faults/test_delayed_requests.py` reproduces it. It pauses a node or drops its packets, sends it a
request, closes the connection and continues on another node. All four cases failed at the first attempt. They
also showed that commits were not the worst of it: a late DeleteGroups erased a later commit, and a late
DeleteTopics deleted a recreated topic. Forwarding, which makes rolls invisible, is what lets a request
outlive its client's move to another node.

| Option | Result |
|---|---|
| Do not forward a commit that was held for 500 ms | Built, and removed. It was in the binary that failed the four cases: it cannot recall bytes from a TCP connection, and a paused node starts the timer too late. |
| Never let an offset decrease | Not built. Resets and seeks commit lower offsets. |
| Replace the admission token when a peer disconnects | Not built. It misses a node that has not yet forwarded the request. |
| Compare and swap, and report a conflict to the client | Not built. Every new connection and handover would cause a client error. |
| Compare and swap, repeated by the node while its client is connected | Chosen. |

The primary gives each change a version, `(leader_epoch, sequence)`. A query carries the latest version that its
connection has seen, and is refused if it would undo a newer change. The node then gets the current version,
checks with `poll` that the client has not closed the socket, and repeats the query. The order matters: the client
was waiting after the version was assigned, so whatever it does after giving up has a higher version. No clock is
involved. A connection pays one more round trip at its first query, and one `poll` for each commit.

The close can be lost with the client's network. A member's ID and generation identify it across connections, so
each offset also records those and the connection's first version, and a newer connection fences an older one.
That record is replicated: the primary often moves away and back before TCP retransmits. Clients that are not
members have no such identity, because most use their library's default client ID.

The control primary applies the same rule to topics and users, with the metadata version. It keeps the versions only
in memory, and a new primary assumes that every name has just changed. For the HTTP API the node repeats the
operation until `admin_timeout`, without checking the socket.
