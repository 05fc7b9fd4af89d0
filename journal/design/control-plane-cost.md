# The cost of the control plane with many groups

## Problem

Profiles of a roll with 10,000 replicas a node showed uninterrupted work on the loop that serves appends: 12 to 22 ms for
a permit poll, 18 ms in `advance_roll`, 11 ms to start a session, 43 to 60 ms for leader lookups in a control failover, and 35 to 53 ms for a
scrape. Each visited every group. Every version of the metadata also copied all nodes and topics on every node.

## Permits

| Option | Result |
|---|---|
| Decide off the loop, on a copy | Not built. A permit is a safety decision, and the copy is tens of milliseconds old. |
| Counters for each node and predicate | Not built. Each rule would exist twice, and one node's permit changes the counters of all its groups. |
| Visit only the unhealthy groups | Not built. In a roll of three nodes, that is all of them. |
| Classes of groups with equal nodes and state (chosen) | The rules are unchanged, and run on the first group of each class. Three nodes with 3,000 groups have at most five classes. |

A node that goes down discards thousands of reports at once. A signature therefore holds the ID of the primary's observation, so such a
class changes as a whole, without a visit. A placement in which every group has other nodes has as many classes as groups; ring placement does not.

## Metadata

The maps of nodes, topics and users, a topic's partitions and the leader table share chunks of 64 records between copies. A tree would make a copy
constant instead of one reference in 64, but 100,000 records need only 1,600 references. Comparing two versions skips the shared chunks.

The history of deltas was limited to 8,192 records, so a larger creation sent every node a snapshot. It now covers the largest topic.
Splitting the creation into more entries was rejected: clients would see a part of the partitions.

## Plans

`topic create` and the space check of a decommission run on a copy, and the operation then runs again with the plan, so every other check sees the
live state. One plan runs at a time, or concurrent creations would all choose the same nodes. If a node or topic has changed meanwhile, the
plan is made on the loop, so that the operation ends.

## Limits

1.5.0 applies metadata of any size, but refuses every `topic alter` of a topic above 10,000 partitions, and was never run above 50,000.
The higher limits therefore need format 8, and block a revert.

## 100,000 partitions on 30 nodes

One run of `e1399eac` on 32 vCPUs and tmpfs: `suite.fleet --nodes 30 --racks 3 --partitions 100000 --topic-size 1000 --profile default`, with 2,000 appends/s on one
topic. The histories and `cluster verify` were clean. No earlier build accepts this size, so no change has a gain of its own, and the length of iterations was not measured.

| | Result | Target |
|---|---|---|
| Creation, until all replicas are in sync | 32.7 s | 60 s |
| Append p99; longest stall with no event | 1.2; 2.8 ms | |
| The same beside scrapes of the control primary | 1.2; **6.4** ms | 2 ms more |
| SIGKILL of the control primary: all nodes registered; stall of other nodes' partitions | 0.83 s; **344 ms** | Undisturbed |
| Cold start: listening; then in sync | 1.9 s; **10.6 s** | 10 s |
| Roll of ten nodes at a time: duration; p99; stall | 46 s; **152; 1,163 ms** | A stall of 50 ms |

The roll made 600,000 view changes of replicas, and each node counted as down once. It was not profiled, so the control plane's share of the stalls is unknown.

## What still visits every group or replica on a loop

- The last step of a Metadata response encodes all of it, and a throttled client's response is built in one step.
- A snapshot for a new node, or for one that lacks more than the history.
- Readiness and `pending_work` of `node status`, and the format check after a topic is created or changed.
- The replies to leader lookups in an outage of the control group, which list all groups of their sender.
- A forced decommission, `cluster confirm-loss`, `partition move`'s space check and the check of a revert.
- Applying the creation of a topic, in proportion to its partitions.
