# Where the time of the main job goes, with permits by waves

## The questions

[The first run](where-the-time-goes.md) predates one flush, reads without a barrier, the new verdict on slow nodes and permits by waves. On one machine, a roll of
426 nodes now takes a quarter of its time, but there a round trip is free and no machine is slower than another. Open:

1. Is the wait for a permit still most of a roll on separate machines, and does the faster roll raise the appends' p99.9?
2. Does the verdict on slow nodes still flap on hosts of different speeds?
3. Do machines now compute, send, write or wait, and which ones finish last?

All three depend on the fleet's size, so the run needs its 600 servers, or as many as are available.

## The run

**It had 426 of the 600 servers.** The remaining machine time would barely have covered a run at the full size, and the first run could get only 500 machines.
The machines, the load and the options were those of the first run. It went from 1.5.0 to `78aec837`, which has neither batch files nor most of the later work on dense nodes.
Every figure is from that one run. All 714,271,302 records were acknowledged and read back with no violation, and `cluster verify` was clean.

The hosts were quieter: the idle roofline was 3.7 ms at p50 and 22 ms at p99, against 4.4 and 36. Their speeds still differ by up to a factor of 2, and traffic crossed a user-space tunnel.
**So the lower latencies below do not show a gain of the code.** Only ratios within a run compare.

## The table

The roll between two builds of `78aec837`, with all nodes asked at once, took **10.2 s**, against 27.8 s. Its limit is **1.1 s**: a canary and
[four waves](../design/restart-waves.md), with the fastest preflight, handover, boot and catch-up, are 0.12 + 5 x (0.02 + 0.17 + 0.01) s. With the median durations the sum is 9.7 s.

| Stage | Half had finished, s | 90% | The last | Long tail | Duration on one node: median; 90%; longest, s | Why the last ones were last |
|---|---|---|---|---|---|---|
| Preflight | 1.1 | 1.8 | 3.6 | 1.8 | 1.09; 1.79; 3.56 | Not traced. |
| Permit | 2.8 | 6.7 | 8.9 | 2.3 | 1.74; 5.50; 8.77 | Waiting for others: 300 nodes for a member of their groups, 161 for the limit on concurrent upgrades, 95 for the canary and 83 for digests. |
| Handover | 3.0 | 6.9 | 9.1 | 2.2 | 0.15; 0.24; 0.58 | Their permits. |
| Boot, and transfer of connections | 4.6 | 8.2 | 10.2 | 2.0 | 1.52; 1.77; 2.97 | Their permits. |
| Catch-up | 4.7 | 8.2 | 10.2 | 2.0 | 0.05; 0.15; 1.13 | The last five had waited 6.5 to 8.1 s for their permits. None was on a slow machine. |

| Cores of 2, mean of the servers | No event | The roll, until 90% | 3x the rate |
|---|---|---|---|
| Computing: the node's user code | 0.15 | 0.22 | 0.22 |
| Sending and writing: the node's kernel code | 0.18 | 0.19 | 0.20 |
| Other processes and interrupts, which include the tunnel and the upgrade command | 0.87 | 0.88 | 0.83 |
| Stolen by the host; on the worst machine | 0.30; 1.09 | 0.30; 1.16 | 0.31; 1.19 |
| Idle | 0.48 | 0.40 | 0.40 |
| The node's threads that were runnable without a core | 0.36 | 0.81 | 0.64 |
| Share of the time with a disk request in flight | 63% | 51% | 53% |

The busiest control node used 0.6 cores in the roll.

| One append, ms | Typical | Slowest 1% | Slowest 0.1% | Longest stall; the consumer's | Retries in the fleet |
|---|---|---|---|---|---|
| Limit: two round trips and one durable write, idle machines | 3.7 | 22 | | | |
| The same, measured under the load | 4.5 | 51 | | | |
| Generator, no event | 9.6 | 78 | 213 | 434; 307 | 0 |
| Generator, the roll above | 15.0 | 401 | 2,556 | 549; 721 | 0 |
| librdkafka, no event, 18 s | 14.8 | 79 | 203 | 414; 582 | 415 |
| Roll from 1.5.0, a rack every 2 s, 49 s | 16.9 | 110 | 291 | 1,114; 2,523 | 944 |
| Rollback of half, 7 s | 17.9 | 98 | 274 | 1,507; 1,475 | 236 |
| The roll above, 10 s | 18.9 | 256 | 639 | 860; 2,294 | 375 |
| A rack paused, 24 s | 17.4 | 258 | 967 | 1,425; 1,966 | 3,579 |
| 3x the rate, no event, 18 s | 25.9 | 150 | 401 | 1,589; 1,040 | 977 |
| 3x the rate, a rack every 2 s, 50 s | 28.7 | 118 | 242 | 1,360; 1,294 | 4,147 |

The rows from the sixth on are librdkafka's, over the affected partitions.

## Answers

1. **The roll now takes about the sum of its five steps, and three quarters of a step is the boot with the transfer of connections.** That takes 0.17 s at best and 1.5 s at the median,
   on machines with 0.4 idle cores. The transfer was not timed apart from the boot.
   **The unpaced roll misses the target for p99.9, which it met before:** 3.1 times the steady one, against 1.3. Part of that is the generators: the worst one lost 2.5 of its four cores to its host.
   Without the worst three generators in each phase, the ratio is 2.3, and that of the median generator is 1.7. The rolls by rack and the rollback are at 1.4 or less.
   The limit on concurrent upgrades was lowered 16 times, to between 32 and 80.
2. **Less:** 124 verdicts on 73 nodes in eight minutes, against 251 on 85 in twelve. 45 of those nodes had one. Two thirds of the verdicts blame the network.
3. **An append still competes for cores.** It takes 2.6 times its limit at the median and 3.5 times at p99, while the tunnel and the host take 1.2 of two cores, and the node 0.33.
   At 3x the rate the generator's skewed load still saturates: its p99 was 2.7 s, against librdkafka's 150 ms.

Every stall misses the target of 25 ms, also with no event, so these machines cannot show whether it is met.
