# Rolls and growth of large clusters

Every figure is from one run of a development build of 1.4.0. Nothing here ran on 600 machines.

## Why the roll of 600 servers stalled

That [roll](../measurements/fleet-run.md#open-the-control-primarys-machine) had a p99.9 of 533 ms and a stall of 819 ms, on a few partitions, while
the control primary's machine had no idle time. The causes below come from that record and from reading the code. The
remedies went in together, so the gain of each is unknown.

| Cause | Remedy from 128 nodes on |
|---|---|
| Each change went to all nodes, up to 5,000 sends a second. | Changes that no client waits for replace the keepalives. |
| Each permit poll cost a round of the control group, and 200 nodes could restart at once. | One round in 20 ms, 250 polls and 20 permits a second. |
| A control node's restart closes and reopens 600 TLS connections, and a failover registers 600 nodes. | Control nodes hold no partitions. |

I rejected two earlier ideas without building them. Taking only the primaries off the control primary is too little: its backups are
in the quorum whenever another member is rolled. A handover that prefers an upgraded node cannot help a roll from 1.2.4, whose code
chooses, and later rolls have dedicated control nodes.

## Rehearsals on separate machines

Servers had two cores and a user-space tunnel, and started on 1.2.4. The figures are librdkafka 2.16's at default settings with idempotence,
over the affected partitions: p99.9 and longest stall in ms, and retries. No history had a violation (6, 38 and 7 million records).

| | 12 servers | 60 servers | 280 nodes on those 60 |
|---|---|---|---|
| Appends/s for each node, without librdkafka's tenth | 2,500 | 2,500 | 150 |
| Steady | 46; 57; 0 | 307; 438; 0 | 324; 565; 0 |
| Roll of the control nodes | 106; 133; 0 | 274; 213; 0 | 62; 62; 0 |
| Roll of the others | 98; 121; 0 | 295; 369; 0 | 471; 934; 7 |
| Rollback of half | 94; 115; 0 | 248; 262; 0 | 1,393; 4,325; 31 |
| Finalize | 115; 120; 0 | 229; 274; 0 | 1,278; 2,163; 2,355 |
| Roll between two new builds | 69; 83; 0 | 721; 1,475; 117 | |
| Silent rack (on 60, the control primary's) | 877; 967; 114 | 1,475; 2,032; 619 | |
| Slow node | 1,196; 1,016; 111 | 1,360; 1,114; 103 | |
| 3x the rate | 100; 139; 0 | 315; 369; 161 | |
| The skewed generator's p99 at 3x | 78 | 2,130 | |

The hosts of the 60 servers were busy. In their second roll the hypervisor took 1.0 to 1.5 of two cores from two of them. Both were
declared slow, in the phase that has the only retries of a roll.

In the last column each control node had its own machine, and five nodes shared each other one. That overloaded those, and 16 nodes
reported a problem, so it says little about latency. The busiest control machine used 0.96 cores with its partitions and no event.
Vacated, it used 0.77 in the roll and 0.78 in the unpaced rollback, with a peak of 1.2, and the roll never paused.

## Growth

I expected the metadata file to be the cost. Its encoding threads had 4% of the profile, and most of the rest was spread over
heartbeats and sockets: the plan took each replica of a new node from another source, and so gave it about three peers for each.
Sources are now neighbours; a model of 1,166 nodes ends with a mean of 10 peers. The file became a base and its changes
in the same step, and the pause of up to 1 s between writes went. A chain of delta files would write less, but a missing last link looks
like an older version.

| Growth by a sixth on one machine: seconds; longest stall, ms | Before | After |
|---|---|---|
| 48 nodes, 2,400 partitions, 10 cores | 15.8; 19 | 10.1; 25 |
| 300 nodes, 3,000 partitions, 10 cores | 15.0; 2,818 | 8.5; 246 |
| The same with only the remedies of the first table | | 14.3; 2,163 |
| 1,000 nodes, 10,000 partitions, 32 cores | | 23.8; 223 and 25.9; 315 |

A third run of 1,000 nodes reached my 75 s limit while it deleted its files, and I had cut off its output, so its result is unknown.

## A roll and 40,000 clients on one machine

[Bug 415](../bugs/bug-415-control-plane-overload.md) has the cause and the fix of what follows.

1,000 nodes with 10,000 partitions use 12 to 14 of 32 cores with no event, and their longest stall is then 21 to 30 ms.

- **The burst alone** stalled appends for 266 ms, and for 79 ms when repeated. All nodes build their first response at the same
  moment. Building it in steps and probing peers less often did not help measurably on 300 nodes (95 to 152 ms before, 126 after).
  Nor did a 1 ms pause between steps together with no new connections for probes (124), which I dropped.
- **The first roll collapsed** and had not ended after 270 s. The profile was full of connection handling: every node probed each node that was
  reported as down, which made more nodes look down. Nodes now [trust their peers' reports](silent-nodes.md). Leader lookups without a control
  session had the same all-to-all shape, found by reading, and now have a rate limit.
- **A roll of 42 nodes at a time with the burst** then finished, in 331 s, but twice overloaded the machine: appends took up to 19 s, the control
  group lost its quorum five times, and one metadata client lost its connection, which failed the run before its history was checked. In its last
  80 s no append took more than 72 ms. Under overload, each node that flaps still causes an urgent broadcast and a change of the roll's pause (973 in that run).
