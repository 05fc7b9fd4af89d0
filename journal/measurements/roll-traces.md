# Where the time of a roll's stalls goes

## Problem

After [the first batches](../design/paced-rolls.md), a roll stalled librdkafka for 113 ms with 1,200 partitions (target 25), while the
generator's own client saw 20. With 10,000 partitions there was no result.

## Method

A preloaded library logged each event-loop iteration above 2 ms and each append above 8 ms. These were merged with the node logs and
a `perf` profile of every core. Three nodes had two cores each. Compilers ran on the guest's other cores, and in most runs another
benchmark shared the disk. Runs in which it saturated the disk had a p50 of up to 490 ms and are omitted. **Every figure is one run,** unless stated.

## librdkafka's share

- It sends one partition in a request and has five requests in flight on a connection. At 833 appends/s for each connection, a backlog
  starts at a latency of 6 ms. Its scan of the partitions then starts only one further each time, so some starve: with iterations of at most
  8 ms, appends took up to 53 ms. It never reacted to a change of leader, since it gets no error. **A roll must not saturate a shard, even briefly.**
- It visits every partition of a connection at each wakeup, which took 2.7 cores for one topic of 1,200. The cases with 10,000
  partitions therefore use 50 topics with one producer and one consumer each. One topic of 10,000 was not measured through librdkafka.

## Causes

Durations are of single iterations with 10,000 partitions, unless stated. Most changes were measured only together.

| Cause | Before | Change |
|---|---|---|
| Final checkpoints of the predecessor | 20 to 57 ms, for 0.5 s | None above 256 replicas. The successor replays for 50 to 90 ms, before it has clients. |
| Destroying the store | 58 to 83 ms | Its slots are kept until exit: 7 ms. |
| Checkpoint or digest of the control group | 15 to 42 ms | A frozen copy, encoded on the worker |
| `malloc_consolidate` | 7 to 8 ms within those | No fast bins. Its cost for each append was not measured. |
| A restarted member rejoins | 1,200 groups within 100 ms | Tick heartbeats wait for the paced sweep. |
| Readiness poll; scan for full producer tables | 16 ms every 400 ms; about 2 ms every 500 ms | Neither reads every replica now. |
| WAL reclaim pass, and its checkpoints | 2 to 4 ms | Young slots are skipped, and 16 checkpoints start at a time. |
| Digests and returning primaries wait for their turn in the ticks | 8.5 s until the permit ended | Timers, and a new primary keeps a matching comparison: 2.9 s. |
| Freeing pinned entries, 96 partitions of 40,000 producers | 18 to 31 ms | Freed in steps. The only run since was disturbed. |

With no event, the three shards had 36 iterations a second above 2 ms of CPU before, and 2 to 14 afterwards.

## What failed

- Making heartbeats wait for the sweep changed nothing at first. The successor inherits the listener, so its peers' connections
  do not fail during its boot, and they queued every heartbeat. A large shard now sends none without a connection.
- Skipping all young slots in the reclaim pass made 66 of 240 checkpoints due together. Only groups that are already scheduled are skipped.
- With timers, the primaries returned during the rejoin: 19.6 s for three nodes, but a stall of 229 ms (tmpfs). One after the other they
  took 22.9 s and 56 ms. A fixed delay overlapped again on the disk, so the return now waits for the sweep.
- A change of the control primary takes iterations of up to 33 ms, because every node reports all its groups. It now precedes a drain,
  and the group returns only when no permit is held.

## Results

Through librdkafka, between two builds of the same source, on the disk unless stated. "First" lacks the last two changes above and the
freeing in steps. The last runs had a higher load average (166 against 110), and `roll` then had a steady p99 of 2.7 to 4.4 ms.

| Roll p99.9; stall, ms | 1.2.4 | Before | First | Last | Target |
|---|---|---|---|---|---|
| 40,000 producers on 24 partitions | | 11.9; 20 and 25; 29 | 5.1; 9.5 | **23; 29** | 10; 25 |
| On 96 partitions | | | 38; **61** | 38; **51** | Stall 25 |
| Their stall with no event | | | 8.8 | **39** | 25 |
| 79,000 groups; with no event | | 7.9; 16; 16 | | | Stall 25 |
| 1,200 partitions in one topic | 113; 166 | 26; 59 | 7.3; 19 | | 25 |
| 10,000 partitions | 664; 918 | 211; 340 | 110; **254** | 117; **190** | Stall 100 |
| Their steady p99 | 31 | 28 and 113 | **7.8** | **5.7** | 5 |
| Their roll, s | 24 a node | 12 to 15 a node | **26.5**, one command a node | **22.0**; on tmpfs 19.0, with a stall of 111 | 20 |
| 24 partitions, few producers | 4.6; 6.7 | | | **10.8; 17.7** | No worse |

The last row looked like a regression: the only other undisturbed pair gave 4.5; 6.0 for 1.2.4 and 10.0; 20.7. On tmpfs, "Before" had
6.0; 10.4, and "Last" had 4.4; 8.8 and 14.5; 21. Without the long time slice that bulk writers got in this work, it had 4.9; 6.8 and 21; 26.
It did not recur [on an idle machine](#on-an-idle-machine).

A producer takes 147 bytes for each of 24 partitions, and 92 for each of 96.

**Leaving 1.2.4** with 40,000 producers stalled for 680 ms (tmpfs), and that release stalls for 549 ms with no event. The longest stalls are its final
checkpoints, which it encodes on its loop while it still has the clients. The successor gets no message between its preflight and
that point, so it cannot prevent them. Withholding acknowledgements could spread the old release's digests (up to 483 ms), but would cost redundancy and leave the maximum.

## On an idle machine

The builds alternated under one harness and generator, on 20 cores of the same guest. **The plain roll shows no regression:** the medians
differ by less than the runs of either build. The two longest stalls were the new build's, and five pairs cannot exclude a longer tail.

| `roll`: median (range) of five, ms | 1.2.4 | Last |
|---|---|---|
| p99.9 | 2.9 (2.4 to 5.4) | 3.1 (2.3 to 6.7) |
| Stall | 5.2 (4.5 to 7.8) | 5.7 (3.8 to 10.9) |
| Stall with no event | 5.4 (2.3 to 9.7) | 4.2 (2.1 to 9.1) |
| Steady p99 | 0.81 (0.70 to 2.7) | 0.87 (0.80 to 1.2) |

| One run of Last, ms | p99.9 | Stall | With no event | Steady p99 | Bytes for each producer |
|---|---|---|---|---|---|
| `producers` | 4.7 | 10.9 | 7.7 | 1.0 | 146 |
| `dense-producers` | 6.3 | 17.4 | **34** | 3.9 | 96 |

No run had an error or a retry. With compilers on the guest's other cores, three pairs gave stalls of 4.5 to 32 ms for 1.2.4 and 8.1 to 15 for Last.

A second guest (EPYC, 32 cores) ran nothing else, and each suspect was removed from `c85d7f2` in turn. The time that the
guest waited for its host's CPUs matters more than any variant, although compression may cost 1 to 4 ms.
Single pairs on a shared host had been too little evidence.

| `roll` p99.9; stall, ms | Host wait of 63 s in 2 min | 12 s | 0.4 s |
|---|---|---|---|
| 1.2.4 | 44; 58 | 7.0; 13 | 7.1; 9.0 |
| `c85d7f2` | 30; 41 | 15; 22 | 7.0; 12 |
| Without compression and parity | 7.0; 9.5 | 7.8; 14 | 5.8; 7.5 |
| Default time slice for bulk writers | 8.5; 14 | 31; 44 | 6.3; 10 |
| With fast bins | 42; 57 | 8.1; 13 | 7.9; 12 |
| `frontend_count = 0` | 25; 42 | 5.9; 9.9 | 6.4; 9.1 |

One pair of `client-roll` there had no error or rebalance. From 1.2.4 to `c85d7f2`, kafka-python's longest append went from 8.3 to 7.7 ms and
its longest delivery from 7.9 to 8.4. Those of kafkajs went from 9.6 to 9.7, and from 11.9 to 9.5.

## What remains

- Repeat the rows with groups and with 1,200 and 10,000 partitions on an idle machine.
- The stall of `dense-producers` with no event has no known cause.
- With 10,000 partitions the rejoin and its digests saturate the two serving shards for 1.5 to 2.5 s, with a flat profile. A slower pace would
  lower the stall and lengthen the roll; meeting both targets needs less work for each group.
- Iterations above 2 ms remain: a successor's replay and catch-up, a permit check (9 to 15 ms), one readiness check after a roll (22 ms),
  the work after each metadata change (8 ms), and the completion of a batch of checkpoints (up to 10 ms).
