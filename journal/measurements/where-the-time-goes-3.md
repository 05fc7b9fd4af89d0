# Where the time of the main job goes, from 1.6.0 to format 9

## The questions

No release since 1.2.0 has run on 600 separate machines, and [the last run](where-the-time-goes-2.md) had 426 and a development build. On one machine a round trip is free,
all nodes learn a new leader at almost the same time, and no machine is slower than another. Open:

1. Do the roll from 1.6.0, its rollback and the new format keep every record of the brief's 600 nodes?
2. Does a consumer still stall twice as long as a producer? One cause shows on one machine, but the delay of the metadata behind it grows with the node count.
3. Is the p99.9 of an unpaced roll still above twice the steady one, and what do its machines wait for?
4. Which latencies lie behind the verdicts on slow nodes, and how many verdicts are repetitions?

All four depend on the fleet's size. A rehearsal on 12 servers checks the scripts and times their stages.

## The run

**It had 426 of the 600 servers, because a request for 700 machines was refused and at most 500 were available.** The machines, the load and the options were those of
[the first run](where-the-time-goes.md): 852 partitions, 28,400 producers and 1.065 million appends a second, plus a tenth through librdkafka 2.16. It went from 1.6.0 to `12c88326`,
half of the nodes back, forward again, to format 9, and through two more rolls. Every figure is from that one run.
**All 769,749,835 records were acknowledged and read back with no violation,** no append or upgrade failed, and `cluster verify` was clean on 3,401 replicas.

The hosts' speeds differ by up to a factor of 2, and traffic crossed a user-space tunnel. They were noisier than in the last run (an idle roofline of 29 ms at p99, against 22), so only ratios within a run compare.
The machines' OpenSSL configuration prefers P-384, and was left so.

| Stage of the test, s | 12 servers | 426 servers |
|---|---|---|
| Start of the machines | 45 | 320 |
| Copy, `deploy` | 13 | 57 |
| Roofline and `run` | 370 | 578 |
| `finish`; gathering the windows and `check`; fetching 500 results and logs | 7; 7; 2 | 38; 13; 38 |

## The table

The roll between two builds of `12c88326`, with all nodes asked at once, took **10.3 s**. Its limit is **1.2 s**: a canary and four waves with the fastest preflight, handover, boot and
catch-up are 0.15 + 5 x (0.01 + 0.18 + 0.02) s. With the median durations the sum is 8.0 s.

| Stage | Half had finished, s | 90% | The last | Long tail | Duration on one node: median; 90%; longest, s | Why the last ones were last |
|---|---|---|---|---|---|---|
| Preflight | 1.2 | 1.8 | 6.3 | 4.5 | 1.16; 1.81; 6.30 | A slower machine: the last one lost 1.1 of its two cores to its host during its takeover. |
| Permit | 3.5 | 6.7 | 8.7 | 2.0 | 2.13; 4.70; 8.45 | Waiting for others: 280 nodes for a member of their groups, 207 for the limit on concurrent upgrades, 111 for the canary and 85 for digests. |
| Handover | 3.7 | 6.9 | 9.0 | 2.1 | 0.20; 0.34; 0.60 | Their permits. |
| Boot, and transfer of connections | 4.9 | 7.7 | 10.2 | 2.5 | 1.05; 1.74; 2.83 | Their permits. |
| Catch-up | 5.0 | 7.9 | 10.3 | 2.4 | 0.12; 0.37; 1.00 | Four of the last five had waited 6.6 to 7.7 s for their permits, and one had the longest preflight. |

| Cores of 2, mean of the servers | No event (1.6.0) | The roll, until 90% | 3x the rate |
|---|---|---|---|
| Computing: the node's user code | 0.19 | 0.24 | 0.24 |
| Sending and writing: the node's kernel code | 0.19 | 0.19 | 0.20 |
| Other processes and interrupts, which include the tunnel and the upgrade command | 0.78 | 0.86 | 0.75 |
| Stolen by the host; on the worst machine | 0.37; 1.36 | 0.31; 1.24 | 0.38; 1.31 |
| Idle | 0.45 | 0.38 | 0.40 |
| The node's threads that were runnable without a core | 0.48 | 0.85 | 0.62 |
| Share of the time with a disk request in flight | 53% | 49% | 54% |

The busiest control node used at most 0.63 cores in the roll, and no node had over 163 MiB.

| One append, ms | Typical | Slowest 1% | Slowest 0.1% | Longest stall; the consumer's | Retries in the fleet |
|---|---|---|---|---|---|
| Limit: two round trips and one durable write, idle machines | 4.4 | 29 | | | |
| The same, measured under the load | 6.0 | 61 | | | |
| Generator, no event, 1.6.0 | 14.2 | 158 | 455 | 356; 967 | 0 |
| Generator, the roll above | 20.0 | 182 | 598 | 885; 1,040 | 0 |
| librdkafka, no event, 1.6.0, 18 s | 19.2 | 126 | 299 | 1,163; 1,802 | 6,717 |
| Roll from 1.6.0, a rack every 2 s, 51 s | 21.2 | 104 | 270 | 1,327; 1,163 | 2,604 |
| Rollback of half, 8 s | 22.0 | 114 | 248 | 1,966; 1,786 | 728 |
| Those nodes again, a rack every second, 26 s | 21.0 | 103 | 270 | 1,376; 2,064 | 5,076 |
| Finalize to format 9, 5 s | 18.7 | 78 | 201 | 4,325; 631 | 504 |
| The roll above, 10 s | 22.3 | 123 | 307 | 1,212; 1,180 | 328 |
| A rack paused, 24 s | 25.3 | 287 | 1,032 | 1,360; 2,015 | 4,676 |
| One node at 5% of the time, 24 s | 21.2 | 1,589 | 2,294 | 1,458; 2,392 | 3,832 |
| The second half of that | 20.7 | 81 | 150 | 176; 147 | 518 |
| 3x the rate, no event, 18 s | 37.9 | 195 | 516 | 1,655; 1,294 | 1,562 |
| 3x the rate, a rack every 2 s, 50 s | 42.0 | 209 | 713 | 1,425; 1,802 | 10,405 |

The rows from the sixth on are librdkafka's, over the affected partitions. The control nodes had no partition, so their roll has no row. At 3x the rate, the generator's skewed load saturates as before:
its p99 was 6.6 s, and 22 s a minute later.

## Answers

1. **Yes, on 426 servers.** The full size remains unmeasured.
2. **The longest stalls are now equal, but a typical consumer still stalls longer.** In the unpaced roll the longest were 1,180 ms against the producers' 1,212 (before: 2,294 against 860).
   Over its 1,254 windows of a partition, the medians were 110 against 76 ms, and the slowest 1% 737 against 360. [Bug 4270](../bugs/bug-4270-consumer-backs-off-in-a-roll.md) was one cause. What remains in a
   rehearsal's debug log is the error, the validation and the next Fetch, one after the other. In the roll from 1.6.0, whose predecessors lack the fix, the medians were 154 against 74.
   The largest consumer stalls of the run had nothing to do with a roll: [bug 5270](../bugs/bug-5270-one-pause-stalls-every-consumer.md).
3. **The p99.9 of the unpaced roll was 1.03 times the steady one, but no change aimed at it, and the baseline is poor.** The steady phase ran 1.6.0 and contained two silent nodes. Against the finalize, the quietest phase
   that covers all partitions, the ratio is 1.5. The last run's 3.1 came partly from its generators' hosts, so this ratio varies with the hosts more than with the code.
   A roll still waits for permits, and a takeover competes for cores: runnable threads rise from 0.48 to 0.85, beside 0.4 idle cores.
4. **157 verdicts on 106 nodes in nine minutes, so the flapping is not fixed.** 106 were a node's first, 44 its second and 7 its third, which is the most that the growing delay allows. Another 113 log lines are verdicts
   that a successor inherited. Only 4 came within 4 s of the node's own preflight or boot. 110 blame the network, 34 the processor and 13 the disk. The 102 with logged latencies had a median of 27 ms, and 89 were
   below 40 ms, against the threshold of 20. Nodes with no verdict lost a median of 0.27 cores to their hosts, those with one 0.38, and those with more 0.51 to 0.55.
   So these hosts do exceed the promised limit, and only just.

## What was tried, and what stands in the way

| Guess | Result |
|---|---|
| A node returns too early, because it counts as healthy while fewer than half of its comparisons fail | Replaying the rehearsal's traced delays of 11 nodes with thresholds of 4, 6, 8 and 10 ms gave 22, 18, 14 and 9 verdicts, and the same with any failed comparison restarting the delay. Not built. |
| The evidence for a verdict should be continuous | 21, 18, 14 and 8 in that replay, which ignores the factor of four and the load that a verdict moves. Not built. |
| The node's own upgrade makes it slow | 4 of 157. |
| The preflights, which need no permit and all run at once, cause the roll's p99.9 | A preflight takes a second because it scans the live WAL, but the rehearsal's p99.9 was 73 to 129 ms in those seconds, 66 to 142 before them, and 117 to 189 in the later waves. |

- **Verdicts.** A detection that takes longer for a node just above the threshold would spare most of them. It would weaken the promise of 20 ms for 1 s, so it was not built. `slow_node_threshold` can be raised on such hosts.
- **A takeover's CPU time.** In a profile of an unpaced roll of 96 nodes on 12 cores, the threads for peers' TLS handshakes had 19% of all samples, and the shards 37%. A successor opens every connection anew.
  That roll saturated the cores, and had a p99.9 of 631 ms against 5.
- **Stalls.** Every phase misses 25 ms, also with no event, because the tunnel and the host take 1.15 of two cores. The stall of 4.3 s during the finalize was one librdkafka producer's on one partition. The other
  partitions had at most 504 ms, the generator's client 130, and the logs of two of its members show no view change. It was not traced.

## One machine

`suite.fleet --nodes 1000 --partitions 2000 --steps steady roll-burst` at `dad9a788`, in one run on 24 cores of a shared machine and tmpfs: the roll took 71 s, and 40,000 clients had their metadata in 8.9 s. The p99, p99.9 and
longest stall were 23, 40 and 92 ms, against 6, 15 and 23 with no event. No node was reported as down or slow, and the history was valid. 41 successors logged `permit_not_released`, which was not traced.

The fleet scripts with 132 nodes and TLS overloaded 12 cores, and gave no figures. That run showed that [bug 4241](../bugs/bug-4241-librdkafka-deadlock-after-crashes.md) needs no crash. None of the 71 consumers on separate machines hung.
