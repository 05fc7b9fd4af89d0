# Several disks in a node

## Problem

A node had one data directory, and any write error ended it. With several disks, the old-disk rules must also hold when one of them is
absent, returns, or is restored or cloned by itself.

## Layout

Only the last was built. The others were rejected by reasoning.

| Option | Verdict |
|---|---|
| One shard for each disk, with a stored map, as [format-5](format-5.md) planned | The map changes at each failure and is read by every thread. The control group needs shard 0, whose disk can fail. |
| A restart without the failed disk | Every replica of the node would change views, and every client would reconnect. |
| **Every shard has a store on every disk** | Routing keeps its hash, and the choice of a disk is local to one thread. No message changes: a shard reports the sum of its WAL positions. |

A disk is added by a takeover. That reuses the preflight, the permit and the boot, and the configuration stays the only list of paths.

## Old disks

Each disk keeps its own witnesses. The node's `DiskId` and generation are shared, which gives four ways to lose records.

| Danger | Rule |
|---|---|
| The node lacks a replica, because its disk is absent, and founds it again with the same incarnation. | The node record lists the disks. A boot that lacks one takes a new `DiskId`; a running node remembers the lost groups. |
| Both disks were cloned, and the copies have served. The original boots with one disk absent, or with one of the copies, and so gets a new `DiskId` or the copy's generation. Peers no longer refuse it, and its witness matches. | A boot with other disks than the last, or with unequal generations, discards all proofs. |
| One disk is copied to another path and serves there, beside a disk that keeps its proof and so the generation. The original returns to its path and witness. | Proofs hold for all disks or for none. The first version lacked this; an independent review lost an acknowledged record that way. |
| One disk is rolled back across a reboot. The new `DiskId` hides that from the peers. | Each disk records the boot count that the others have durably reached. |

The second rule costs availability: after a disk has failed, the next restart needs every member of each group once. Keeping the `DiskId` and
storing the lost groups would avoid that, but a disk that has missed metadata does not know those groups.

A failed disk is not retired for good, because a late mount on all nodes would then discard the only copies. It returns with the next boot, and the
newest membership decides between two replicas of a group. Each is a valid state of its own incarnation, so neither choice is unsafe.

Node files are written to all disks. Waiting for all would let a full or hung disk stop the node's metadata, so a disk that lags by 0.5 to 1 s is
marked stale on the others first.

## Moves

Without moves, an added or replaced disk stays empty, and a full one stays full. Only the last option was built.

| Option | Verdict |
|---|---|
| Drop the replica and refill it, as after a failure | The disks of a group's members fill together, so several nodes would drop the same partition. |
| Move it to another node | Three nodes with three replicas have none. |
| **Copy it locally, with its identity** | Peers see a restart. A crash leaves one complete copy, or two that have not acted since. |

A closed replica takes no checkpoint, so its entries hold their space in the source's WAL during the last step. A target that hangs then can
stall the source's other replicas until `disk_failure_timeout`.

The simulator found that a replica could be closed while a write of its next view was in flight, and reopen in the view before. It had not
acted in the new view, but a move now waits for that write.
