# One command for a roll

## Problem

A roll needed a shell on each machine, and had no pacing: six nodes rolled in 3 s. Nothing stopped a release that booted and caught up, and then
crashed or served badly.

## Who drives it

| Option | Outcome |
|---|---|
| The command calls each node in turn | Not built. A six-hour roll would end with the operator's terminal, and the admin API would have to name a binary. |
| Every node asks for a permit, and the permits pace them | Not built. Each node would keep a successor process waiting for hours, with its main thread unable to serve a manual rollback. |
| The control primary writes each node's step into the metadata (chosen) | A node that was down finds its step when it returns, and a new primary finds the roll. The permits stay the only rule for safety. |

The step is in `NodeInfo`, because a table in the roll's record would make each change an entry that grows with the cluster. A step is stored at the node's first
report, so the start of a roll and of its roll-back are each one small delta, which a failover cannot cut in two.

A node is finished when a process reports that it runs the release's path. Comparing build IDs alone would skip a copy of the same binary, and assume one architecture.

## Roll-back

A node may have started from a binary outside its release directory, as every `vrlog dev` node does. Storing that path in the metadata would let the control
group name a path. The node keeps it in the link `<binary_link>.previous`, and the metadata has only the build ID that the link must lead to.

A node that its release keeps from running cannot follow a roll-back. A boot that falls back by itself after a few crashes was not built: it cannot tell
a defective release from a defective disk, and would undo a finished upgrade without a permit.

## Order

Taking the racks in turn, one node of each, would put two members of a group on the new release after the second node. One rack after another keeps every majority
on the old release for the first third of the roll. The control primary is last, so the old release decides on every pause.

The roll's clock stops while a node is due and cannot start. With a wall-clock deadline, the nodes that a failure had held up would all start at once afterwards.

## Gates

| Comparison | Fails for |
|---|---|
| With the other nodes only | A node that was always slower, or has a client whose batches are refused |
| With the node's own past only | A rise of the load on all nodes |
| With the worse of both (chosen) | A defect that slows old nodes as much, through their upgraded peers |

A node that is slow enough declares itself slow, hands over its primaries, and then has no samples. That declaration therefore counts as a regression too.

A score that rises and falls with each sample was rejected on paper: over the 10,800 samples of a six-hour roll, a random walk reaches any small threshold. The regression must be in every
sample for half of the soak, at most 30 samples. In `FleetRoll.NoiseDoesNotPauseALongRoll`, a fifth of each node's samples have a p99 of 500 ms and a fifth refuse 17% of their batches, in bursts, and the roll completes.
The cost is that an intermittent defect passes. The rule has not been run on a fleet of separate machines.

An orderly stop must not count as a crash. A flag in the heartbeat can miss a process that exits within one interval, so the node sends a report before it drains.

## Defective builds

`vrlog-defective` is the current code with two one-line patches. Their objects replace two members of the libraries, so it costs two compilations and a link, and the
name of its directory selects the defect. Each pauses a roll of three nodes at the canary: a wrong state digest, a stall of 300 ms after every 200 ms, a refused batch every 200 ms,
and a crash at a large batch.
