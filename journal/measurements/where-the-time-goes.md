# Where the time of the main job goes

## The questions

On one machine, 600 nodes share 32 cores and one disk, and a round trip is free. Such a run leaves these open:

1. Did the remedies of [large-clusters.md](../design/large-clusters.md) remove the roll's tail on 600 machines? It was last measured
   on 1.2.0, with a p99.9 of 533 ms and a stall of 819 ms, and the remedies apply only from 128 nodes.
2. In a roll of the whole fleet, do machines compute, send, write or wait, and which ones finish last?
3. Does the roll stay quiet at the peak of 4.5 million appends a second, and where does the fleet saturate?

All three concern the reference fleet's size, so the run needs its 600 servers. A rehearsal on 12 checks the scripts.

## The run

**It had 426 servers, 71% of the full size, because only 500 machines were available.** The load of each server is the reference one:
852 partitions, 28,400 producers and 1.065 million appends a second, plus a tenth through librdkafka 2.16 at default settings with idempotence.
It went from 1.5.0 to `026177bd`, with TLS and SCRAM, by [the fleet scripts](../../docs/reference/fleet.md#running-it)
(`--duration 24 --gap 10 --rack-interval 2 --fault pause`). Every figure is from that one run.

Servers had two cores and 71 generators four, on shared hosts whose speeds differ by up to a factor of 2. Traffic crossed a user-space tunnel.
The hosts were busy: the p99 of an idle round trip was 14 ms, against 6 ms in [the run of 1.2.0](fleet-figures.md), so the two runs' latencies do not compare.
All 811,713,793 records were acknowledged and read back with no violation, and `cluster verify` was clean.

## The table

The roll is the one between two builds of `026177bd`, with all 426 nodes asked at once, under load. It took **27.8 s**. Its limit is **1.1 s**:
a group of three loses one member at a time, which needs three waves, and the fastest preflight, handover, boot and catch-up took
0.48 + 3 x (0.04 + 0.15 + 0.02) s. With the median durations the same sum is 6.1 s.

| Stage | Half had finished, s | 90% | The last | Long tail | Duration on one node: median; 90%; longest, s | Why the last ones were last |
|---|---|---|---|---|---|---|
| Preflight | 1.2 | 2.0 | 7.3 | 5.3 | 1.23; 2.02; 7.28 | Not traced for each. Node 112 needed 5.8 s, on a machine that later lost 0.83 cores to its host. |
| Permit | 12.5 | 21.1 | 25.2 | 4.1 | 11.1; 20.0; 24.3 | Waiting for others: 346 nodes for the limit of 20 permits a second, which alone takes 21.3 s, and 300 for a member of their groups. |
| Handover | 12.6 | 21.2 | 25.4 | 4.1 | 0.14; 0.19; 1.49 | Their permits. |
| Boot, and transfer of connections | 13.6 | 22.2 | 27.7 | 5.5 | 0.90; 1.40; 5.67 | A slower machine: node 112 took 5.3 s, with 0.05 cores idle. |
| Catch-up | 14.4 | 22.7 | 27.8 | 5.1 | 0.59; 1.23; 1.86 | Four of the last five had waited over 22 s for their permits. The very last was node 112. |

| Cores of 2, mean of the servers | No event | The roll, until 90% | 3x the rate |
|---|---|---|---|
| Computing: the node's user code | 0.17 | 0.20 | 0.23 |
| Sending and writing: the node's kernel code | 0.18 | 0.19 | 0.20 |
| Other processes and interrupts, which include the tunnel and the upgrade command | 0.80 | 0.83 | 0.82 |
| Stolen by the host; on the worst machine | 0.38; 1.35 | 0.34; 1.34 | 0.34; 1.37 |
| Idle | 0.45 | 0.42 | 0.39 |
| The node's threads that were runnable without a core | 0.41 | 0.62 | 0.55 |
| Share of the time with a disk request in flight | 63% | 58% | 58% |

The samples omit a successor's CPU time before it takes over. The busiest control node used at most 0.37 cores in the roll.

| One append, ms | Typical | Slowest 1% | Slowest 0.1% | Longest stall; the consumer's | Retries in the fleet |
|---|---|---|---|---|---|
| Limit: two round trips and one durable write, idle machines | 4.4 | 36 | | | |
| The same, measured under the load | 5.8 | 61 | | | |
| Generator, no event | 14.0 | 319 | 1,098 | 532; 639 | 0 |
| Only its 310 partitions whose primary and generator lost little to their hosts | 10.2 | 162 | 520 | | |
| Only its 76 partitions whose preferred primary lost over 0.7 cores | 34.3 | 672 | 1,458 | | |
| librdkafka, no event, 18 s | 18.7 | 201 | 438 | 1,163; 827 | 736 |
| Roll from 1.5.0, a rack every 2 s, 53 s | 22.8 | 248 | 639 | 1,393; 2,949 | 8,988 |
| Rollback of half, 18 s | 23.3 | 238 | 532 | 1,212; 1,950 | 1,023 |
| The roll above, 28 s | 22.8 | 240 | 582 | 1,851; 3,703 | 5,698 |
| A rack paused, 24 s | 22.8 | 385 | 1,032 | 2,523; 2,654 | 7,014 |
| 3x the rate, no event, 18 s | 34.3 | 217 | 459 | 1,720; 1,016 | 2,024 |
| 3x the rate, a rack every 2 s, 53 s | 39.9 | 283 | 754 | 1,737; 3,441 | 32,708 |

The rows from the sixth on are librdkafka's, over the affected partitions. Its typical latency includes 5 ms of linger.

## Answers

1. **The control primary is no longer the tail.** The p99.9 of the rolled partitions is 1.2 to 1.6 times the steady one, within the target of 2.
   The longest stall misses its 25 ms by far, and so does the steady load.
2. **A roll waits, and an append competes for cores.** Four fifths of a node's roll is the wait for its permit. An append takes 3.1 times its limit
   at the median and 8.8 times at p99, while the tunnel and the host take 1.2 of two cores. The node's kernel time and the tunnel's hardly change from 1x to 3x
   the rate, so they follow the number of packets and flushes, and not that of the records.
3. **The skewed load saturates below 3x.** A partition's 33 producers have five requests in flight each, so a partition with 7,000 appends a second
   needs a latency below 24 ms. The generator's p99 was 844 ms at 2x and 6.6 s at 3x, and 26 s a minute later, as its backlog grew. The fleet
   took 5.6 million appends a second when offered 6.4. librdkafka batches, and kept its p99 at 3x.

## What the run found

- **The verdict on slow nodes flaps.** There were 251 verdicts on 85 nodes in twelve minutes, each with its handovers. A takeover ends the
  verdict, so a slow node got its primaries back in each roll, and lost them about 12 s later.
- **A draining node kept a primary whose other two members were both slow.** It waited 5 s and then left without a handover. Six drains ended so, and
  four of them were that one node's.
- **A librdkafka consumer stalls longer in a roll than its producer.** In the rehearsal, a roll stalled it for 631 ms, and the producer for 115 ms.
- **The connections that forward requests open only at the handover,** which took 35 to 60 ms with TLS in the log that I read.

My guess before the run was that the control primary would still be the busiest machine. It was among the idlest.
