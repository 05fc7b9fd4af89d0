# Moving stock clients off silent and drained nodes

## Problem

A partition fails over in 0.6 s, but a client whose requests the dead machine had acknowledged waits for its own timeout: 60 s
in librdkafka and 30 s in Java. A drained node forwarded for five minutes. The mechanisms come from the sources of librdkafka
2.0.2 and 2.14.1 and of Java 4.4.

## Detection

The control group reports a node after 2 s, which is too late, and needs a quorum. Each node therefore watches its peers. Clients
ask any node for Metadata, so above 16 nodes a notice spreads to the nodes 1, 2, 4, ... positions ahead. Of 24 nodes, 4 of them
peers of the isolated one, all 23 survivors avoided it between 0.51 and 0.67 s.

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
2. The brokers are this node under its own ID, and the silent nodes. The connection -1 is now unlisted and stays open.
3. `REBOOTSTRAP_REQUIRED`.

| What failed | Stall | Change |
|---|---|---|
| The original bootstrap connection, to the silent node, was still open. With SASL its first correlation ID is not 0. | 35 s | Any request's ID counts. |
| A producer opens two bootstrap connections, and we closed one. | 31 and 42 s | Both are closed. |
| Closing every idle connection with an ID up to 7 hit the first batches of a starved client. | Retries | After 1 s only if it is certainly a bootstrap connection or idempotent; after 5 s if it has only negotiated. |
| Java sent five new batches to the new leader before it retried a stored one, which then got error 45 on every retry. | Until the test's timeout | The node searches the last 128 MiB of the log for the original. |

For the last row, `DUPLICATE_SEQUENCE_NUMBER` was rejected without building: it has no offset, and would acknowledge a batch that
precedes an unknown producer's first accepted one. Metadata 13 is advertised from format 5, because a rollback passes connections to
a release that would close them at that version.

## After a power loss

A returning node sends a SYN from its Kafka port to each former client. The list comes from a scan of the process's descriptors on
a background thread. In the process test, librdkafka 2.0.2 stalled for 61.9 s without it and for 2.6 s with it, the outage included.

## Measurements

Longest latency of any record in ms, producers / consumers, one run each. Release builds, six nodes, 45,000 records/s with Zipf keys,
and 6 s of load during the fault. The load average was 160 to 300 on 32 vCPUs, and a JVM took up to 17 s to get its first Metadata.
Two further runs that shared the machine with each other were starved (up to 4.5 s for librdkafka, and 11.5 s for Java).

| Case | librdkafka 2.0.2 | librdkafka 2.16.0 | Java 4.4 |
|---|---|---|---|
| One node without power, before the second change above | 1,344 / 1,315 | 964 / 1,330 | 31,049 / 31,080 |
| The control primary's rack cut off | 1,423 / 1,469 | 1,257 / 1,232 | 3,002 / 3,928 |
| All nodes without power, beyond the last partition's outage | 675 / 440 | 707 / 467 | 149 / 576 |
| Drain; records stopped passing through the node after 724 ms | 318 / 568 | 361 / 364 | 1,317 / 1,618 |
| One partition on a frozen node, 2,500/s, timeouts of 2 s | 2,394 / 4,643 | 4,047 / 4,209 | 2,103 / 2,178 |
| One of 3 nodes frozen, TLS and SCRAM, 500/s each, unoptimized | 1,140 / 1,141 | 863 / 940 | 1,752 / 1,786 |
| 2 of 5 cut off, no control quorum, 500/s each, unoptimized | 1,387 / 1,391 | 859 / 1,003 | 1,675 / 1,801 |
| One of 24 nodes cut off, 1,000/s each | 1,067 / 1,065 | 876 / 944 | 30,038 / 30,039 |

In the rack run Java spent 0.5 to 0.8 s between the second and third response. The second now names no leader for the silent node's
partitions; that change was not measured.

## What remains

- Runs of 60 s, on a quiet machine and on separate machines. Java missed 2 s at the peak rate here.
- The Java producer on 24 nodes was not freed, and its log was not kept. The likely cause is that Java sends Metadata to the
  connection with the fewest requests in flight, which for a slow partition can be the silent node's.
- A second failure within about 5 s of the first can find Java's connection -1 open at another node, and then frees nothing.
- librdkafka 2.0.2 gave up its assignment after 45 s with a silent coordinator. In its source, no response from another broker
  makes it look for the coordinator.
- A takeover does not pass on the client's software name. Java is then recognized by gaps in its correlation IDs, and
  a kafkajs consumer gets the refusal, on which it rejoins its group.
