# Metadata after a leader's process exits

## Problem

After SIGKILL of a primary, `vrlog-bench` stalled for about 0.1 s but librdkafka for up to 1 s. Its debug log shows a
Metadata request less than 1 ms after the connection breaks. The view change has not ended by then, so the answer
named the dead node, and the client did not ask again until its next periodic check.

## Options

1. **Hold the Metadata response** until the new primary is known. Responses are ordered, so this also holds appends to
   healthy partitions on that connection, for the whole timeout if the group cannot elect. Not built.
2. **Name a surviving replica at once** (chosen). Any node holds and forwards requests, so the answer need not
   be the true primary.

## Measurements

The longest append latency of an idempotent producer with default back-off, in ms, for six kills. The load average
was 150 on 32 vCPUs. The old values follow the phase of the client's one-second timer.

| | Before | After |
|---|---|---|
| First run | 198, 901, 670, 212, 915, 608 | 119, 899, 222, 117, 127, 21 |
| Second run | 195, 900, 600, 200, 907, 604 | 116, 107, 129, 110, 115, 116 |

One run of each binary used librdkafka 2.0.2 and the other 2.14.1; the output did not record which was which. `make bench` with the case
`sigkill` showed no difference at a load average of 200, where stalls reached 1.6 s without any fault.

One kill in twelve still took 0.9 s. The likely cause, not verified, is a Metadata request that arrives before this node
has seen the reset. A node that shares no group with the dead one never sees it, so large clusters gain less.

## Which survivor to name

We first named the next member, which is usually the next primary. The `rack-loss` benchmark then left a librdkafka 2.0.2
producer with unacknowledged appends for its whole 60 s timeout. Three broken connections make it ask three nodes at once,
and each has seen only the resets of its own peers, so the answers for one partition can be 8, 7 (dead), 8. If the last
arrives while the client is still moving the partition to 7, it records 8 as the leader but completes the move. It asks
again every second, and ignores the answer because the leader is "unchanged".

The last surviving member is now named instead, so the true primary is a change that ends this state. The cost is that a
client which does not ask again has its requests forwarded until its next refresh.

| Named replica | Runs in which a client stayed with a dead node | Longest stall of the other runs |
|---|---|---|
| Next | 7 of 14 | 233 to 680 ms |
| Last | 0 of 10 | 205 to 860 ms |

Each run killed 3 of 9 nodes under 16 producers. The load average was about 200 for the first row and 150 for the second.
The same sequence of answers remains possible while the true primary is known to some nodes only.

## The remaining stalls

Stalls of 0.5 to 3 s remained. The debug log of librdkafka 2.0.2 showed two causes. The idempotent producer's drain
and the dead broker's presence in the broker list, both suspected, played no part in it.

**The client sees the exit first.** Its connection closed at .020 s, a response at .035 s still named the dead node,
and its next request came at .979 s. Metadata now waits for one round trip to each peer (`LivenessChecker`), which a
dying process answers with a reset. A fixed delay was rejected, because it would hold the connection's appends at
every refresh.

**The client backs off from a node that is up again.** Each refused attempt multiplies its reconnect delay by four
(590 ms, 2,191 ms, about 7 s). If another node exits before that delay ends and its partitions move to the restarted
one, they stall for the rest: 3,408 ms in one trace. The first cause provokes the extra attempt, but consumers also
make it without. Never naming a recently restarted node was rejected from the source, not measured: of three nodes the
client would keep one connection, and after losing that it refreshes only on its one-second timer. Instead, a client
that polls Metadata is told to use the answering node. In two traces that replaced waits of 1,638 and 1,449 ms with
855 and 788 ms.

Longest stall in ms of each of 12 events: four 3-node clusters, each node down for 3 s in turn, 2,000 appends/s, at a
load average of 150 to 200 on 32 vCPUs. The two changes were not measured separately, and both builds
named the next member, not the last.

| Event | Before | After |
|---|---|---|
| SIGKILL, producers | 197 to 868 | 125 to 270 |
| SIGKILL, consumer | 84 to 1,180 | 73 to 901 |
| SIGTERM, producers | 95 to 573 | 145 to 295 |
| SIGTERM, consumer | 74 to 356 | 60 to 188 |

A consumer stall of 3,113 ms after SIGTERM, seen once in `make bench`, did not recur in 15 events before the change.
The second cause fits it.

Later traces confirmed that cause: a consumer delayed its connection to a restarted node by 1.5 to 4.2 s, and the
rule for polling clients ended the stall at its next request. With each of three nodes stopped for 3 s in turn, at a
load average of about 90:

| Time from one node's start to the next SIGTERM | Runs with a stall above 400 ms | Longest |
|---|---|---|
| 3 s | 10 of 20 | 1,098 ms (two values were not recorded) |
| 5 s | 3 of 12 | 827 ms |
| 10 s, librdkafka's `reconnect.backoff.max.ms` | 0 of 16 | 205 ms |

## Clients that start after a restart

Both rules also misdirected clients that had never seen the outage, and librdkafka keeps an answer for five minutes.
This showed only as a steady p99 of 5 to 14 ms in the benchmark's `systemd=true` column, which restarts its nodes as
services just before the load.

I suspected the unit's system call filters, its cgroups, the CPU pinning and BBR's pacing. Comparing latencies failed,
because the host took 2 to 4 cores from the guest. A list of each slow append by producer gave the lead: under systemd,
one of three equal producers had two to six times as many as the others, on all partitions. `ss` then showed the cause:

| Connections of the four clients | To node 1 | To node 2 | To node 3 |
|---|---|---|---|
| Without a restart, 3 runs | 4 | 4 | 4 |
| After the restart under systemd, 3 runs | 4 | 2 or 3 | 0 or 1 |
| The same with `5120fce`, 5 runs | 4 | 4 | 4 |

A misdirected client has its requests forwarded, and more partitions share each connection's five requests in flight.
The commit has two changes, which were not measured separately:

- A node stops counting as exited when its replication connection is back, not 2 s after its last refusal.
- A client that starts sends several Metadata requests, which can be more than 50 ms apart. On a connection that is newer
  than the outage, only an interval of 900 ms counts as polling. Exempting such connections altogether would leave a
  client that connected late backing off for up to 10 s.

A client that did see the outage is still forwarded until its next refresh. The unit is unchanged.

## Reported down before the reset

One `sigkill` run of release 1.2.2 stalled for 705 ms, which I had attributed to the client's reconnect delay. Of 81 further
kills at 3,000 appends/s with librdkafka's debug log, one stalled for 967 ms, and its log shows another cause. A response 4 ms
after the close still named the dead node, while the same node answered another producer correctly 1 ms later.

The kernel closes a dead process's sockets one by one, and the control connection can close before the replication connection. In
between, the node was reported as down, so Metadata did not probe it, but it did not count as exited either. `c04dc82`
treats both states alike.

To widen that interval, I ran all nodes on one CPU with the killed one under `SCHED_IDLE`, and sent Metadata as soon as the log
showed `node_down`. The dead node was named after 18 of 39 kills before the change, and after 0 of 17 with it. Without the
widening, it was 0 of 46 before the change. The node logs of both long stalls were lost, so this cause is inferred for them.
