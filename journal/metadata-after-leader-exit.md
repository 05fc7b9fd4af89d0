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
