# Bug 415: the control group loses its quorum on an overloaded machine (open)

- **Found by** a roll of 1,000 nodes with 40,000 clients on one machine ([large-clusters.md](../design/large-clusters.md)).
- **Suspected:** Each node that flaps causes an urgent broadcast and a change of the roll's pause.
- **Not reproduced** at a smaller scale. Each run rolled all nodes beside one producer and 40 threads that connect and request all metadata up to ten times a
  second, with the nodes pinned to a few cores of a busy machine.

| Nodes; partitions; cores | Result |
|---|---|
| 48; 960; 2 | Rolled in 10 s. No node was reported as down, and the longest append took 0.3 s. |
| 72; 1,080; 3 | Rolled in 11 s. No node was reported as down, and the longest append took 1.2 s. |
| 130; 2,600; 2 | The nodes were starved: they reported stalled disks, an append took 51 s, and no node was rolled. There were 2 `node_down` events, one new control primary and no pause of the roll, so the suspected feedback did not appear. |

Nothing was changed, and there is no test.
