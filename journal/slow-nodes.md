# Draining slow nodes

## Problem

Health was binary. With one node limited to 10 Mbit/s, release 1.2.4 had a p99 of 30 s; with delay, loss, a slow disk
or a starved processor, 87 ms to 1.2 s. The node kept its primaries and counted as healthy.

## Design

docs/slow-nodes.md has the rules. The slow node decides, from its peers' reports, and then drains as for a restart.

| Option | Result |
|---|---|
| The control group decides | Not built: its primary can be the slow node. |
| A node compares its own round trips | Not built: all of them are slow, so it cannot tell its link from a slow fleet. |
| Timing each PrepareOk | Not built: it costs the append path, and gives no sample of a primary or an idle group. A report on the same connection waits in the same queues. |
| Reports only on the replication lane | The verdict would wait behind the backlog that it describes, so a copy takes the request lane. |
| Only handovers | A congested primary has no caught-up backup. At a delay of 250 ms its backups request the view change. |
| A factor of four alone | Built. With limited links on most nodes, it drained the node at which all appends entered. The majority must now be below the threshold too. |
| 256 KiB of padding, only before a return | Built. In one simulation only one node of a lossy rack was found within 4 s, so a suspected node now pads too (and the simulated loss applies to each packet, not each write). That size would also take 20 ms on a healthy 100 Mbit/s link; it is now 96 KiB. |
| Probing the disk with WAL markers | Not built: recovery reasons about each write of the WAL. |

## Measurements

In the simulator (`slow_node_test.cpp`), the longest append from 3 s after the onset is within twice the steady one, for
each of five failures of a node and of a rack. Those appends enter at a healthy node. At format 1, which has no monitor:

| Failure of one node of three | Longest append from 3 s on, ms (steady: 5) |
|---|---|
| 10 Mbit/s | 2,312 and growing |
| 100 ms of delay | 204 |
| 33 ms for each disk operation | 119 |
| One iteration in 95 ms | 187 |

`make bench`, `limited-link`: six nodes, 45,000 appends/s, 12 s of fault, before the change of the padding. The 32-core host had
a load average of 200 to 450, so the steady p99 was 95 to 262 ms and the ratios say little. Two runs; neither had an error or a
rebalance, and only the limited node was drained.

| Producer | Longest stall, s | p99 from 3 s on / steady p99 |
|---|---|---|
| librdkafka 2.0.2 | 2.6, 2.8 | 0.8, 2.0 |
| librdkafka 2.16 | 2.2, 2.0 | 1.3, 2.6 |
| Java 4.4 | 5.9, 3.3 | 24.7, 2.3 |

## Remaining

- The other four benchmark cases have not completed a run. All five need a quiet host, 60 s and separate machines.
- A lossy rack misses the simulated test's limits on 1 of 7 seeds.
- An hour at saturation, and the idle cost of the reports, are not measured.
- The minority is one of each node's peers. No limit applies to the fleet as a whole.
- A slow node that carries over 10 MiB/s and 1.5 times its peers' traffic counts as saturated, and stays.
- Only shard 0's timer and connections are timed. Disk latency is a mean over all shards.
