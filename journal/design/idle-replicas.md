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
