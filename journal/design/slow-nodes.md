# Draining slow nodes

## Problem

Health was binary. With one node limited to 10 Mbit/s, release 1.2.4 had a p99 of 30 s; with delay, loss, a slow disk
or a starved processor, 87 ms to 1.2 s. The node kept its primaries and counted as healthy.

## Design

docs/operating/slow-nodes.md has the rules. The slow node decides, from its peers' reports, and then drains as for a restart.

| Option | Result |
|---|---|
| The control group decides | Not built: its primary can be the slow node. |
| A node compares its own round trips | Not built: all of them are slow, so it cannot tell its link from a slow fleet. |
| Timing each PrepareOk | Not built: it costs the append path, and gives no sample of a primary or an idle group. A report on the same connection waits in the same queues. |
| Reports only on the replication lane | The verdict would wait behind the backlog that it describes, so a copy takes the request lane. |
| Only handovers | A congested primary has no caught-up backup. At a delay of 250 ms its backups request the view change. |
| A factor of four alone | Built. With limited links on most nodes, it drained the node at which all appends entered. The majority must now be below the threshold too. |
| 256 KiB of padding, only before a return | Built. In one simulation only one node of a lossy rack was found within 4 s, so a suspected node now pads too (and the simulated loss applies to each packet, not each write). That size would also take 20 ms on a healthy 100 Mbit/s link; it is now 96 KiB. |
| A minority of each node's peers alone | Built. Nodes that share all their groups with the same two peers can be most of the cluster, so the control primary now lists the slow nodes too. |
| Every peer's verdict counts | Built. With all six nodes running 5% of the time, one was drained for its network. A peer whose own timer is late no longer counts. |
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

Stock producers and consumer groups of librdkafka 2.0.2, 2.16 and Java 4.4 on six nodes, at 45,000 records/s with Zipf keys. Each cell
is the highest ratio of any of them, of the p99 from 3 s after the onset to the steady p99, in one run. No run had an error or a
rebalance, and only the faulty nodes were drained.

| Fault | One machine, 9 s | Separate machines of 2 vCPUs, 60 s | Of 4 vCPUs, 60 s | Longest stall, s |
|---|---|---|---|---|
| 10 Mbit/s | 1.2 | 1.6 | 1.5 | 3.5 |
| 100 ms of delay (a rack on the one machine) | 18 in the fourth second, then about 1 | 1.3 | 1.2 | 2.6 |
| 10% loss (only outgoing on separate machines) | 0.8 | 3.1 | 9.9 | 2.3 |
| 30 disk operations a second | 0.6 | 1.8 | 1.1 | 0.6 |
| 5% of the processor time | 0.7 | 1.5 | 1.3 | 1.2 |

The steady p99 was about 17 to 36 ms on the one machine, where it includes the JVMs' warm-up, and 35 to 105 ms on the separate
machines, whose traffic passes through tunnels on their own CPUs.

Loss missed the target of 2 there. The first run found the node after 2.9 s, and its ratio comes from 20 later seconds in which no node
logged anything. The second found it only after 11.6 s, against 1.6 s on one machine. The likely cause is that a busy replication
connection repairs a loss within one round trip, while a client's waits for a retransmission timeout.

| Case without a slow node | Result |
|---|---|
| Saturation on one machine, 200 s each of single and batched records | No view change |
| Saturation on three machines, 300 s | In the last 2 s the p99 rose from 54 to 260 ms, and one node was then drained for its processor, for 12 s. |
| All six nodes delayed by 100 ms, 15 s | No node drained |
| All six nodes lose 10% each way, 15 s | No node drained. Heartbeats exceeded `failure_timeout`, so views changed. |

## Flapping on 426 machines

Ten minutes with several rolls on noisy hosts had 251 declarations on 85 nodes. Each moves primaries and clients.

| Declarations | Cause | Change |
|---|---|---|
| 114 | The first of a new process, on a node that had been slow. It led again at once, and was found 12 s later. | The verdict and the delay are in the machine's volatile memory, beside the witnesses. |
| 52 | The same process again, 3 to 119 s after its return | The delay grows eightfold, not twofold. |
| 85 | The first of a node. Half lasted over 30 s, so most were no single spikes. | None |

The gain of neither change is measured. Passing the verdict in the takeover or through the peers would have needed a format. A longer detection
for nodes just above the threshold was not built, because the logs lack the latencies to choose it by.

Six times a draining primary found both other members slow, waited 5 s and left the group to a view change. All three had the same candidacy, and the
protocol hands over only to a higher one. The holder of a permit now also hands over to a member without one, which cannot hand the group back.
A node that stops without a permit still waits.

The exemption of a loaded control primary needed 10 changes in 2 s, and a primary that is loaded enough makes fewer. One more timer in its
loop made 2 of 7 seeds of its test fail. It now needs 5, and 9 of 9 pass.

## Loss on idle connections

A lossy rack missed the simulated test's limits on some seeds. A trace of three of them showed a circular condition. A node padded its
reports only once a majority reported a delay, but a peer whose connection carries only heartbeats rarely measures one without
padding. On seed 43 two peers reported the delay within 1 s, and the third almost 2 s later. A node now pads as soon as one peer reports a
delay, unless it carries over 10 MiB/s and may be saturated. The verdict still needs the majority.

| Simulated case, 10% loss | Padding after a majority's reports | After one peer's |
|---|---|---|
| `RackHandsOver/lossy_link` fails | 7 of 120 seeds | 0 of 120 |
| Detection within 6 s in an idle cluster of six | 5 of 30 seeds, median 22 s | 30 of 30 |

`OnlyMinorityOfClusterHandsOver` failed on 6 of 10 seeds through its own assumption. Node 4 detects its failure one interval after node 5,
and displaced it only if the control primary's list arrived later than that. Both results obey the limit, so the test accepts both.
`HighestIdReturnsIfTooManyBecomeSlowAtOnce` starts two detection delays together, and checks the rule for a tie.

## Remaining

- TCP's retransmission counters (`8433a26`, removed by the next commit) gained nothing on one machine. They have not run on separate ones.
- An hour at saturation, and the idle cost of the reports, are not measured.
- Moving librdkafka clients stalls them for about 1 s, which can exceed the stalls of a mildly slow node.
- One delayed link makes both of its nodes send 8 Mbit/s of padding for as long as it lasts.
- Padding after one peer's report has run only in the simulator.
- A slow node that carries over 10 MiB/s and 1.5 times its peers' traffic counts as saturated, and stays.
- Only shard 0's timer and connections are timed. Disk latency is a mean over all shards.
