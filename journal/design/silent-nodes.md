# Moving stock clients off silent and drained nodes

## Problem

A partition fails over in 0.6 s, but a client whose requests the dead machine had acknowledged waits for its own timeout: 60 s
in librdkafka and 30 s in Java. A drained node forwarded for five minutes. The mechanisms come from the sources of librdkafka
2.0.2 and 2.14.1 and of Java 4.4.

## Detection

The control group reports a node after 2 s, which is too late, and needs a quorum. Each node therefore watches its peers. Clients
ask any node for Metadata, so above 16 nodes a notice spreads to the nodes 1, 2, 4, ... positions ahead. Of 24 nodes, 4 of them
peers of the isolated one, all 23 survivors avoided it between 0.51 and 0.67 s.

Each receiver of a notice at first probed the suspect itself. With 1,000 nodes that cost a slow or returning node 600 TLS handshakes,
which made more nodes look silent. A node that is no peer now trusts two reporters, or one and the control group.

Two false detections appeared in runs. A node whose isolation ended took the peers that reconnected last for silent. A slow
takeover looked silent, because the predecessor answers probes for a while and then closes without a reset.

## Hints

Only an error makes a client request Metadata. Closing the connection also does in some clients, but fails what is in flight.
One refusal of an idempotent batch or of one partition's Fetch costs one back-off. It has no leader hint, so that the client
refreshes all partitions. A producer without idempotence gets nothing: the node cannot tell whether it retries.

librdkafka producers need a changed address. Consumers get the broker omitted, which from 2.10 also drops the coordinator.

## Java producers

Only `REBOOTSTRAP_REQUIRED` cancels Java's requests. It closes the connections to the brokers of its current metadata, and then
asks a random bootstrap server, which may be the silent one; that would stall every partition. It prefers an open connection, though,
and identifies bootstrap servers only by the IDs -1, -2, and so on. Three responses use that:

1. The only broker is this node, with the ID -1. Java connects under that ID.
2. The only broker is this node under its own ID. The connection -1 is now unlisted and stays open.
3. `REBOOTSTRAP_REQUIRED`, directly behind a refused Produce request whose leader hint (KIP-951) lists the silent nodes.

The second response at first listed the silent nodes. Java sends Metadata to the listed broker with the fewest requests in flight,
which was often a silent one. The node now holds the latest Produce request until it sees the next request. If no batch is pending, or
the client allows only one request in flight, a further Metadata response lists them as before.

Each design ran with 32 producers, eight each at 2, 10, 50 and 500 records/s, while one of 6, two of 6 and one of 24 nodes were cut off.

| Design | Never freed, of 96 | Longest stall of the others |
|---|---|---|
| The second response lists the silent nodes | 17, at up to 50 records/s | 1.8 s |
| A Produce response lists them (chosen) | 3, at up to 10 records/s | 1.8 s |
| The same, with the first refusal deferred by 8 batches or 550 ms (97e7256, removed by 79db1af) | 3 | 3.4 s |

Those three sent their first Metadata request to the silent node, on which nothing was in flight. Java 4.4 also bootstraps again on an
error in ApiVersions, but from a random server, which would turn one node's stall into all partitions' as often as it is the silent one.

| What failed | Stall | Change |
|---|---|---|
| The original bootstrap connection, to the silent node, was still open. With SASL its first correlation ID is not 0. | 35 s | Any request's ID counts. |
| A producer opens two bootstrap connections, and we closed one. | 31 and 42 s | Both are closed. |
| Closing every idle connection with an ID up to 7 hit the first batches of a starved client. | Retries | After 1 s only if it is certainly a bootstrap connection or idempotent; after 5 s if it has only negotiated. |
| Java sent five new batches to the new leader before it retried a stored one, which then got error 45 on every retry. | Until the test's timeout | The node searches the last 128 MiB of the log for the original. |

For the last row, `DUPLICATE_SEQUENCE_NUMBER` was rejected without building: it has no offset, and would acknowledge a batch that
precedes an unknown producer's first accepted one. Metadata 13 is advertised from format 5, because a rollback passes connections to
a release that would close them at that version.

## The coordinator of librdkafka 2.0.2

Its session ends 45 s after the last answered heartbeat, and its connection 45 s after the next one, so the session always ends first.
Only a response on that connection, or a timer of 10 minutes, makes it send FindCoordinator.

| Option | Result |
|---|---|
| Survivors keep a FindCoordinator request unanswered until a failure | Not built. It needs responses out of order at all times, and cannot be told from a request that the client waits for. |
| Nothing | The client reconnects after 45 to 48 s, sends its queued commits and joins under a new ID. In one run the commits came too late, and the group repeated 45 s of records, with a stall of 8.1 s. In another they were just in time, which renews the old ID, and the group had not resumed when the run ended 20 s later. |
| After a failover, sessions last 5 s longer, and a late commit renews none (chosen) | One rebalance, with a stall of 4.2 s in two runs. A member that died during the failover is noticed 5 s later. |
| `coordinator.query.interval.ms=5000` (documented) | No rebalance in 57 s, and a stall of 1.1 s. |

## After a power loss

A returning node sends a SYN from its Kafka port to each former client. The list comes from a scan of the process's descriptors on
a background thread. In the process test, librdkafka 2.0.2 stalled for 61.9 s without it and for 2.6 s with it, the outage included.

## Measurements

Longest latency of any record in ms, producers / consumers, one run each. Six nodes, 45,000 records/s with Zipf keys, and default settings
plus idempotence. No append failed, and no record was duplicated or reordered.

Separate virtual machines of 4 vCPUs, joined by tunnels that use their CPUs, with 60 s of fault:

| Case | librdkafka 2.0.2 | librdkafka 2.16.0 | Java 4.4 |
|---|---|---|---|
| One node cut off (2 vCPUs) | 1,138 / 1,137 | 946 / 948 | 1,322 / 1,375 |
| The control primary's rack cut off | 1,416 / 1,418 | 898 / 904 | 1,472 / 1,508 |
| One node frozen | 1,151 / 1,156 | 845 / 851 | 1,447 / 1,453 |
| All nodes without power; the last partition served after 3,101 ms | 3,095 / 3,144 | 3,084 / 3,199 | 3,207 / 3,419 |
| All nodes killed, so that their kernels refuse connections for 2 s (2 vCPUs) | 5,983 / 6,742 | 5,237 / 5,273 | 3,445 / 6,292 |
| Drain; records stopped passing through the node within 400 ms | 155 / 537 | 359 / 558 | 170 / 388 |

The first three rows omit the librdkafka 2.0.2 group whose coordinator failed. Refused connections make librdkafka back off, and Java
consumers bootstrap again and rejoin their groups.

Network namespaces on 10 cores of one machine, with 9 to 12 s of fault:

| Case | librdkafka 2.0.2 | librdkafka 2.16.0 | Java 4.4 |
|---|---|---|---|
| One node without power | 987 / 1,131 | 756 / 761 | 1,222 / 1,211 |
| One partition on a frozen node, 2,500/s, timeouts of 2 s | 3,063 / 3,467 | 3,990 / 3,997 | 2,020 / 2,033 |

## What remains

- A Java producer that sends a node a few batches a second or fewer can wait 30 s. So can one whose connection -1 is at the node that
  fails next, within 5 s.
- librdkafka 2.0.2 rebalances at its default settings.
