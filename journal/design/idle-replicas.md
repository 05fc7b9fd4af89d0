# Idle replicas, and view changes under overload

All figures are single runs on a 32-vCPU guest with a load average near 100 and a shared disk. They
compare designs and are not benchmark results.

## Problem

An idle node with 1,000 replicas used 16.9% of a core against a target of 2%, and a topic of 10,000
partitions on three nodes changed views continuously. The protocol alone had measured 0.4% in a
tight loop, so the first guess, that ticking every replica is cheap enough, was wrong: that loop had
warm caches, and none of the host's work or the encoding.

Both problems had one cause. Every replica ran its own failure detector, so the cost grew with the
replicas, and so did the chance that one of them missed a 500 ms timeout.

## Options

| Option | Outcome |
|---|---|
| Replace unchanged heartbeats with a checksum of the bundle | Not built. It saves bytes, but both sides still visit every replica. |
| Stop idle groups completely | Not built. A missed wake-up would be permanent. |
| Detect failures per node, and visit idle replicas every 2 s | Chosen. A missed wake-up costs 2 s. |

| Step | Idle CPU, % of a core |
|---|---|
| Before | 16.9 |
| `NodeMonitor`, and ticks only for active replicas | 4.8 |
| No periodic checkpoint unless a command was applied | 1.3 |

A silent node is still detected after 500 ms, and that activates every replica. The price is that a
replica that disappears from a live node without a connection reset is noticed after 10 s or more.

## Overload

Node-level detection was not enough. Creating 10,000 partitions still logged 27,377 view changes on
the three nodes, and the load that followed 1,038 handovers. Two rules explain them:

- A node that creates thousands of replicas sends nothing until it has finished. A founder now waits
  10 s for a member that it has never heard, unless the connection is refused.
- A slow write of the durable record counted as a stalled disk even if it only named a checkpoint,
  while an idle backup on an equally slow disk looked healthy. It now counts only if the replica
  waits for it.

With both, creation logged 8,946 view changes: founders that had been heard still timed out in the
middle of the exchange of nonces. Giving a founding group 10 s for that too brought it to 0. The
load of 7,500 appends/s then caused 0 handovers in one run and 30 in another.

That did not make the case fast on this machine: the median append took 13.6 s. The remaining delay
is not caused by view changes, and its cause is not established.

## Release 1.6.0: idle replicas sleep

The visit every 2 s took 7.7 to 8.1% of a core with 10,000 replicas, about 16 us for each visit with its two heartbeats.
The profile was flat, and its first entries were the first access to each object, so tuning the visit would gain little.

| Option | Outcome |
|---|---|
| A longer interval | Not built. The cost still grows with the replicas, and 1.5.0 takes a peer for failed after 10 s. |
| A message that puts a group to sleep, and one that wakes it | Not built. It needs format 8, so it would not help before a finalize, and both messages can be lost. |
| A sleeping replica answers a heartbeat if its own last one is older than 2 s | Chosen. It needs no format and no knowledge of the peer's release. |

A replica's clock advances by at most 150 ms for each event, so no timeout runs while it sleeps. Two conditions in
`Replica::is_quiescent` do the rest: its own last heartbeats must be recent, and it must have heard each live peer within 4 s.
Any event therefore checks the whole group once, and a replica that is active alone, or runs 1.5.0, gets answers.

Each component says for how long it has nothing to do. One that waits for something without a known time returns zero, and
the replica then polls every 2 s as before. A missing condition would be permanent, so a shard also audits 50 replicas a second.
Up to 100 replicas that is the old interval. The audit would hide such a bug from tests, so more than half of the simulator's
seeds and all tests in `idle_replica_test.cpp` turn it off.

| Idle node, three processes of one run, on a machine with a load average of 25 to 100 | Before | After |
|---|---|---|
| 10,000 replicas, % of a core | 7.7 to 8.1 | 1.3 to 1.5 |
| 2,000 replicas beside one or two nodes of 1.5.0, % of a core | Not measured | 2.3 to 2.6, like those nodes |

The mixed cluster changed no view in two idle minutes, or at the first appends after them.

### What went wrong

- A partition had its own `RunningClock`, which counts no interval above 6 s. Records of a sleeping partition would never
  have expired. The shard now has one clock, which each tick reads.
- I took a node that sends no bundle for failed, and let its peers sleep. One run of all scenarios without the audit had one
  failure that this caused: a node whose only copy is unusable sends nothing, and waits for the primary's heartbeats.
  A connection now counts as a sign of life too.
- The first version handed over all busy groups without a pause. Under even traffic every group is busy, so that would have
  undone [the pacing](paced-rolls.md). Only a failover has no pause. I found this by reading, and did not measure it.

### What remains

A partition with records commits its clock every 10 minutes, and a checkpoint and a digest follow. That cost grows with the
partitions: 17 entries a second for 10,000. The figures above are of empty partitions.
