# Nodes that return with a new address

## Problem

A pod keeps its name and gets a new IP address. Its primaries returned 500 ms after it had caught up, and the next pod stopped at once. In a roll of three, default Java clients
then stalled for up to 39 s, and a consumer of librdkafka 2.0.2 for 25 s.

## What the clients do

From the sources of Kafka 4.4 (`ClusterConnectionStates`, `NetworkClient`) and librdkafka 2.16 (`rdkafka_broker.c`):

- Java resolves a node's name again for each attempt after a disconnection, through the JVM's cache. One attempt while the old pod exits stores the old address for 30 s.
- librdkafka caches an address for only 1 s. But an attempt at an address that has vanished gets no answer, and lasts until its timeout.
- Neither connects to a node that it has no request for. Java asks a node without a connection for Metadata only if it has no other.

## Options

| Option | Outcome |
|---|---|
| Wait until the former clients have connected to the new process | Not possible: they try only once they are sent there, which is the stall. A new client's connection says nothing about an old one's cache. |
| Advertise another spelling of the name, which both clients take for a new host | Not built. It cancels no attempt of Java's, and puts names into Metadata that no operator has configured. |
| Advertise the pod's IP address | Works without any wait, but no certificate can name it in advance. |
| Have the stopping node record when a client last connected, and wait 30 s from then | Not built. Each stop makes clients connect to the other nodes, so the last connection is always recent in a roll. |
| `primary_return_delay = "31s"` and as long a pause | It removes the long stalls, but also delays every restart that keeps its address, and does not pace the roll. |
| Wait only after a change of the address: until the name resolves to the new one, and then for the caches (chosen) | See below. |

Two of the three conditions are observed: the address has changed, and the name leads to the new one. The third, the expiry of the clients' caches, cannot be observed without
stalling a client, so it is a delay. The wait is a `NodeProblem`, which needs no format, and which leadership, readiness and the restart permit all read.

`getifaddrs` was the first test for a local address. The systemd unit forbids its netlink socket, so the node binds a socket instead. A pod's `/etc/hosts` has its own full name, so the
chart advertises the name without the cluster domain, which the node must ask the name servers for.

## Measurements

The longest stall in ms during a roll of three nodes, each down for 2 s. All runs shared a machine of 32 cores at a load average of 60 to 190, so they cannot decide the target of 200 ms.

The case `pod-roll`, with a mostly unoptimized build: two runs with `client_address_ttl=0s`, and one with the default. No send failed, and no group rebalanced.

| Client | Without the wait | With it |
|---|---|---|
| Java, idempotent; its consumers | 8,176 and 42,221; 8,186 and 42,222 | 272; 578 |
| Java, without idempotence | 43,778 and 49,512 | 692 |
| librdkafka 2.0.2, idempotent; its consumers | 283 and 400; 291 and 408 | 417; 416 |
| librdkafka 2.0.2, without idempotence | 1,797 and 4,079 | 300 |
| librdkafka 2.16, idempotent; its consumers | 414 and 425; 554 and 703 | 569; 573 |
| librdkafka 2.16, without idempotence | 1,067 and 1,630 | 408 |
| The whole roll | 17 s | 106 s |

An earlier run timed each stop by itself, with an optimized build and `primary_return_delay = "31s"`. In its three stops, librdkafka's producers stalled for 46 to 178 ms, and the idempotent
Java producer for 27 to 167 ms. Two stalls exceed the target for reasons other than the machine's load:

| Client | Stall at a stop | Cause, from the client's log |
|---|---|---|
| Java without idempotence | 247 to 335 ms | It retries twice. The stopping node refuses its batch, and the new leader then refuses it once, because the connection is older than the client's last batch through the other node. That check keeps the order of records. |
| A consumer of librdkafka 2.16 | 136 to 327 ms, and 418 ms in another run | A Fetch with the previous leader epoch is refused, and the client backs off. |

A `node drain` one second before each SIGTERM improved neither in one run, so SIGTERM does not shed clients as a drain does.

## Readiness

`/health/ready` used to stay at 200 once a node's groups had had a spare member, so that a failed peer would not take the survivors out of a load balancer. An orchestrator
that asked a survivor could then stop the second member. It now follows the groups, and `/health/serving` is for load balancers.

That alone does not protect a StatefulSet whose pods start in parallel: neither its rolling update nor `kubectl delete` asks the disruption budget. The `preStop` hook therefore waits for a restart permit.
A startup probe on `/health/ready` with a readiness probe on `/health/serving` was rejected: a pod that restarts beside a dead one would never enter the Service.

## The duration of `pod-roll`

The case does not hang. It takes 106 s, three times the downtime, the boot and `client_address_ttl`, and so exceeded a timeout of 100 s. Overlapping two nodes' waits would save a third,
but would leave the clients with one node that they can reach.

## Producers without idempotence

Such a producer failed twice at a stop, and its back-off doubles. The first failure was the refusal with a leader hint, or for librdkafka 2.0.2 a request that crossed the close.
The second is the new leader's refusal of an older connection, which [keeps the order](order-without-idempotence.md).

| Option | Outcome |
|---|---|
| The new leader closes the client's connection before the hint | On paper. It needs a message between the nodes, and fails the batches of other partitions. |
| Java's correlation IDs, which count across connections, prove the order | On paper. It would remove both failures, but only for Java, and needs replicated state. |
| The stopping node closes the connection while no request is in progress (chosen) | The client refreshes its metadata without a failed batch. A stop takes 150 ms longer. A connection that is not idle within 100 ms is treated as before. |

The longest stall in ms in each of three stops, with unchanged addresses, optimized builds and 500 records a second. Each column is one run at a high priority, beside a load average
of about 120. The first had more noise, up to 200 ms without any event, and librdkafka's debug log.

| Producer | `4104775b` | With the idle close |
|---|---|---|
| Java without idempotence | 264, 317, 225 | 123, 120, 111 |
| librdkafka 2.0.2 without idempotence | 310, 263, 127 | 109, 141, 120 |
| librdkafka 2.16 without idempotence | 244, 147, 135 | 275, 120, 101 |
| Idempotent: Java; 2.0.2; 2.16 | At most 87; 223; 173 | At most 27; 108; 131 |

Two stalls of that run miss the 200 ms. The 275 ms fit a request that crossed the close, which no server can exclude. A consumer of librdkafka 2.16 stalled for 768 ms when the primaries
returned, which fits its back-off of 500 ms after a refused Fetch. Neither was traced.

A second run of the changed build had the debug log and as much noise as the first column. The three producers without idempotence stalled for 146, 143 and 212; 120, 133 and 173; and
143, 132 and 141 ms. No consumer exceeded 221 ms, and neither long stall recurred. `pod-roll` itself has no figures from an idle machine.
