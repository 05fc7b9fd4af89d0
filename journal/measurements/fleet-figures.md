# Fleet figures of releases 1.2.0 and 1.2.2

The [reference fleet](../../docs/reference/fleet.md) ran at its full size for six minutes, on 600 server machines and 100 generators,
through a roll, a rollback and the loss of a rack. [fleet-run.md](fleet-run.md) has what went wrong on the way.

## Separate machines

![Latency and throughput of 600 servers through a roll, a power cut and rising load](fleet.svg)

Each column is one run, from release 1.1.0 to 1.2.0, with default settings, TLS, SCRAM, Zipf keys, tailing
consumers and full-size records. Servers were 2-core AMD EPYC guests, and every six had a 3-core generator.
Traffic crossed a user-space tunnel with a round trip of 2 ms, which used more CPU than vrlog. Speeds on these
shared hosts vary between runs, and by up to a factor of 2 between machines. Missed targets are bold.

| Steady state | 12 servers | 60 servers | 600 servers | Target |
|---|---|---|---|---|
| Racks; partitions; producers | 6; 24; 800 | 12; 120; 4,000 | 24; 1,200; 40,000 | |
| Appends/s | 30,014 | 150,031 | 1,499,884 | |
| p50 / p99 / p99.9, ms | 11.4 / 36.4 / 118 | 10.2 / 35.3 / 44.5 | 9.9 / 32.5 / 43.5 | |
| Roofline of idle machines, p50 / p99, ms | 4.9 / 12.5 | 4.5 / 13.8 | 4.8 / 15.5 | |
| p99 over that roofline | **2.9x** | **2.6x** | **2.1x** | 2x |
| p99 of one bare round trip, idle; under this load, ms | 4.9; 30.3 | 5.6; 26.7 | 6.3; 23.5 | |
| Mean cores of a node; of its whole machine | 0.30; 1.22 | 0.31; 1.25 | 0.32; 1.22 | |

The roofline is two round trips plus one durable write.

| Rising load | 12 servers | 60 servers | 600 servers | Target |
|---|---|---|---|---|
| p99 at 2x the rate, ms | 48 | 56 | 46 | |
| p99 at 3x (4.5 M/s on 600), ms | 79 | 145 | 125 | |
| p99 at 4x, ms | 1,425 | 885 | 991 | |
| Closed loop without skew, appends/s | 287,847 | 1,473,046 | 15,492,488 | |
| The same for each server | 23,987 | 24,551 | 25,821 (108%) | 90% of that at 12 |
| Its p99, ms; mean cores of a node | 32; 0.44 | 33; 0.44 | 31; 0.47 | |

The skewed load saturates at about 3x: from there the backlog of the slowest partitions grows, and after 4x it
took 12 s to drain. A partition's 33 producers have five requests in flight each, so latency limits its rate.
That limit also makes the closed loop a lower bound of the nodes' capacity.

The next table covers only partitions with a replica on an affected node, while that node is affected.

| Disruption at the steady rate | 12 servers | 60 servers | 600 servers | Target |
|---|---|---|---|---|
| Roll, one rack every 3 s (2 s on 60) | 17 s | 24 s | 72 s | 10 min |
| Its p99, ms | 49 (1.3x) | 52 (1.5x) | 53 (1.6x) | 2x steady |
| Its p99.9; longest stall, ms | 81; 100 | 95; 111 | 533; 819 | |
| Rollback of half the nodes, all asked at once | 5.5 s | 5.3 s | 13.4 s | |
| Its p99; p99.9; longest stall, ms | 52; 121; 96 | 54; 193; 240 | 43; 307; 447 | p99: 2x steady |
| Completion of the roll: p99; p99.9; longest stall, ms | 68; 135; 110 | 57; 125; 221 | 48; 170; 248 | p99: 2x steady |
| Finalize of format 3; its p99 | 3.0 s; 39 ms | 3.6 s; 40 ms | 4.9 s; 38 ms | |
| Power cut of a rack with both builds: replicas; those in a view change | 17; 2 | 41; 8 | 201; 36 | 150 on 600 |
| Last new view, ms | 560 | 555 | 599 | 1 s |
| Longest client stall, ms | 1,245 | 1,524 | 1,901 | |
| Slowest restart with torn records, until ready | 1.1 s | 1.3 s | 2.4 s | No operator |

Producers wait 1 s before they leave a silent leader, which is most of the stall after the power cut.

| Whole fleet | 12 servers | 60 servers | 600 servers |
|---|---|---|---|
| p99 of the other partitions in the power cut, ms | 38 | 5,112 (one slow machine) | 34 |
| p99 of the other partitions after SIGKILL of the control primary, ms | 250 (a generator ran late) | 58 | 36 |
| p99 while as many new clients as producers connect and request metadata, ms | 51 | 53 | 47 |
| Peak memory of any node, MiB | 133 | 116 | 139 |
| Appends checked | 9,757,164 | 51,277,745 | 688,027,739 |
| Failed appends; violations; `cluster verify` | 0; 0; clean | 0; 0; clean | 0; 0; clean |

On 600 servers, `cluster init` took 1.7 s, creating 100 topics with 100 commands 5.3 s, and `cluster verify` 29 s.
Every other node had a new control session 1.1 s after the SIGKILL, and the 40,000 new clients had their
metadata within 7.1 s.

## One machine

```sh
make build
PYTHONPATH=bench:tests /usr/bin/python3 -m suite.fleet --nodes 600 --partitions 1200 --data-directory /dev/shm
```

This starts real processes with the small profile in 24 racks, without TLS unless `--secure` is given. The load is
2,000 appends/s, and its history is checked. Each column is one run of release 1.2.2 on a 32-vCPU AMD EPYC guest,
on tmpfs unless it says otherwise.

| | 30 nodes | 600 nodes | 600 on one disk | 1,000 nodes | Target |
|---|---|---|---|---|---|
| Partitions | 60 | 1,200 | 1,200 | 10,000 | |
| Their creation, until all replicas are in sync | 0.2 s | 1.6 s | 2.3 s | 8.5 s | 5 s for 1,200 |
| Peak memory of the median node; of the control primary, MiB | 13; 13 | 15; 23 | 14; 24 | 24; 53 | 32 on 600 |
| Connections of the median node | 13.5 | 13 | 13 | 13 | Flat |
| Mean idle CPU of a node | 1.1% | 1.4% | 0.8% | 0.8% | Flat |
| Mean idle traffic of a node, kB/s | 16.3 | 15.4 | 15.5 | 20.1 | Flat |
| Idle CPU of the control primary | 2% | 16% | 10% | 14% | 30% of a core |
| Append p99; longest stall, ms, with no event | 3.9; 24 | 6.0; 23 | 2.8; 14 | 8.3; 24 | |
| The same on other nodes' partitions, in a control failover | 4.4; 6 | 4.7; 9 | 3.1; 5 | 2.0; **52** | Undisturbed |
| The same while 40,000 clients (2,000 on 30) request metadata | 12; 23 | **19; 55** | **15; 45** | **98; 283** | No stall |
| SIGKILL of a primary until every node names its successor | 22 ms | 193 ms | 96 ms | 226 ms | 250 ms |
| Cold start, from all listening until all are in sync | 0.2 s | 1.2 s | 2.9 s | 1.9 s | 10 s |
| Replicas; primaries of a node, with the control group | 8-9; 2-3 | 8-9; 2-3 | 8-9; 2-3 | 40-41; 10-11 | Within one |
| Partitions with two replicas in a rack | 0 | 0 | 0 | 0 | 0 |
| Rebalance onto a sixth more nodes; its longest stall | 0.7 s; 9 ms | 1.8 s; 73 ms | 3.4 s; 926 ms | 38 s; 324 ms | |
| Bytes moved, over the new nodes' even share | 0.76 | 0.95 | 0.94 | **1.33** | 1.2 |
| Replicas of a lost node; their sources; destinations | 7; 5; 5 | 7; 5; 7 | 7; 4; 7 | 35; 18; 35 | Several |
| Cores that the host withheld, on average | 1.2 | 7.3 | 0.2 | 0.8 | |

Traffic is that of the whole loopback interface. The clients of the metadata burst share the nodes' CPUs, and each
receives all partitions of one of the two topics. Its stalls vary severalfold between runs. With `--secure`, no run of
600 nodes on one machine has passed that burst.

## Limits that these runs showed

- **The control primary needs spare CPU during a large roll.** On 600 servers its 2-core machine was
  saturated, and it led partitions like any other node. Four of the 100 topics had seconds with a p99 above
  450 ms, 165 requests were retried, and the roll paused itself for 0.3 s after eight sessions ended.
  In the unpaced rollback, 242 nodes logged `permit_not_released`; those permits ended by themselves.
- **A slow primary keeps leading** while it answers within `failure_timeout`. On 60 servers, one machine
  was short of CPU for 20 s, and appends to its two partitions took up to 8.8 s.
- **Growth from 1,000 to 1,166 nodes with 10,000 partitions has finished once.** Two runs of earlier builds on one
  machine did not: one reached its 200 s limit, and in the other a node lost its control session. A node rewrites its
  whole metadata file whenever one of its groups changes.
