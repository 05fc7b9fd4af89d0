# Bug 415: the control group loses its quorum on an overloaded machine

- **Found by** a roll of 1,000 nodes with 40,000 clients on one machine ([large-clusters.md](../design/large-clusters.md)). Runs of 48 to 130 nodes did not show it.
- **Wrong guess:** that broadcasts about flapping nodes were the cause. Counting events showed 16,743 `node_down` beside 340 started sessions, and 389,749 new connections.
- **Cause**, inferred from those counts and the code:
  1. Each change of the metadata made all nodes rebuild a Metadata response of 5,000 partitions, which starved the control primary.
  2. A node repeated its Register every 500 ms, and sent no heartbeat while it waited. The primary expired the session before its start had left the queue.
  3. Without a session, each node connected to 64 and more others to look up leaders. That made peers look silent, and each notice of that went to all nodes.
- **Fix:** A registration stays open and resumes. Timeouts do not count the primary's own stalls, and grow after a false one. Urgent broadcasts, lookups, notices and
  builds of large responses have budgets, and late heartbeats hold back permits. [control-plane.md](../../docs/internals/control-plane.md#large-clusters) has the rules.
- **Tests:** `tests/scenarios/control_overload_test.cpp` and `Metadata.RequestsOfManyGenerationsShareTheNextBuild`. The simulator has no CPU cost, so they check the reactions, and not the collapse.
- **Cost:** In a large cluster, a node that dies within a minute of a false timeout is reported after 8 s. In an outage of the control group, a node learns distant leaders more slowly.

`suite.fleet --nodes 1000 --partitions 10000 --rolled-racks 5 --steps roll-burst` on tmpfs and 32 vCPUs, with a limit of 115 s. These are five of the 24 racks, with the
whole burst and all control nodes; the roll of all 24 was not repeated. Each column is three runs, on different machines and not alternated. The first ran `perf` at 29 Hz for 30 s.
The changes went in together, and beside the removal of idle replicas' ticks, so the gain of each is unknown.

| | `026177bd` | `e1399eac` |
|---|---|---|
| Roll, s | unfinished; 61; unfinished | 37; 29; 30 |
| Burst, s | unfinished; 21; 41 | 18; 11; 11 |
| Longest stall, ms | -; 705; - | 324; 414; 238 |
| `control_quorum_lost` | 1; 0; 0 | 0; 0; 0 |
| Control primaries started | 5; 5; 3 | 2; 2; 2 |
| `node_down` | 16,743; 4,087; 7,919 | 0; 0; 0 |
| `roll_paused` | 186; 65; 340 | 0; 0; 0 |
| `client_migration` | 82,507; 597; 3,391 | 14; 0; 0 |

The burst still saturates the machine for 10 to 15 s, so the stalls miss the target of twice the steady one.

All 24 racks ran once, at `cea87c9b` with [permits by waves](../design/restart-waves.md), on 32 idle vCPUs. The roll took 105 s and the burst 22 s. There was no
`control_quorum_lost`, `node_down` or `roll_paused`, two control primaries started, and the history had no violation. The p99.9 was 270 ms and the longest stall 565 ms. All 32 cores
were busy for 20 s, and about 23 for the rest.
