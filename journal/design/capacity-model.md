# One model of disk space

## Problem

No plan knew a disk's size. When one of four nodes died, the rebuild filled the other three, and 12 of 12 partitions refused appends. Empty nodes
did not rescue a full cluster, because a receiver counted a full peer as its own full disk. A rebalance skipped a full node, and after growth from
three to six nodes one topic had 11 replicas on one node and 1 on another.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Where does a copy stop? | At `min_free_space`; at a fraction of the disk; at nearly full | Nearly full. Beyond it, deleted topics are purged at once, so a rebuild would end the undo. A fraction would refuse small replicas on a large shared disk. |
| How much growth must fit? | None; all until retention; a bounded part | Up to an eighth of the replica. With 30 days of retention, all of it refuses every rebuild after a burst. All growth only orders the candidates. |
| How is growth measured? | The net change of a group's size; its increases | The increases. The net change is a sawtooth, and the rate times the retention gives the final size in the steady state too. |
| How much of a copy has arrived? | A report of each node's replicas; count it twice | Twice. A learner knows no size before its snapshot, and a sum over 10,000 replicas would run at each heartbeat. The error only delays a move. |
| Before a finalize | Refuse plans; hide the sizes in a problem text; let the receiver stop | The receiver stops at nearly full, at every format. Its copy is cancelled only on a full disk, because without sizes the same copy would start again. |
| Counts or bytes? | One after the other; one order of priority | A move for counts, topics or bytes may not take a disk further from its range, and a move for a disk must bring it closer. The goals therefore cannot undo each other. |
| Planning in a large cluster | Resumable planners; a copy of the view on a worker | A copy, built 1,024 groups at a time. The planners stay plain functions, and each move is checked against the live view. |

## Results

These are plans on a model of the cluster, not timings.

| Case | Result |
|---|---|
| 9 to 12 nodes with disks of 1, 2 or 4 units and partitions that differ thirtyfold, 30 seeds | The disks end within 8.0 points. The plans copy 0.96 to 1.25 times (median 1.03) what exactly equal use needs. A second plan is empty. |
| 600 to 700 nodes | 0.90 times the new nodes' even share |
| 1,000 to 1,166 nodes | 11.4 peers for each node |
| 3 to 6 real nodes with four topics of 12 partitions | 6 replicas of each topic on every node |

## Background compression filled disks

`vrlog-simulator --small-disks` failed in 11 seeds between 20 and 79. A listing of the files at each failure showed the same cause in all of them: a
`.segment.tmp` of 331 to 588 kB, the copy in which `DeferredCompressor` rewrites a segment. It never checked the available space. In seed 25 the
node had received no replica at all. With the default sizes, too, a segment can exceed the margin between nearly full and full.

| Option | Result |
|---|---|
| Start no rewrite on a nearly full disk | Not built: a segment that is larger than the margin still fills the disk. |
| Stop when the disk becomes nearly full | Not built: a futile copy would reach the threshold, which cancels moves and purges deleted topics. |
| Before each step, the rest of the source must fit above nearly full | Chosen. It also covers appends and the rewrites of other shards. Seeds 1 to 400 pass with the test unchanged. |

The cost is that such segments stay uncompressed on a disk with little space, although their rewrite would free some. The copies of a retention trim
and of a block repair do not have this limit, because one rescues a full disk and the other restores redundancy.

## Wrong guesses

- The failures above were first attributed to learners that are fed from the entry cache, and to buffered writes. No change to either was needed.
- A rebuild at format 7 still filled disks of 14 MiB. Smaller transfer chunks changed nothing: the copies came from the entry cache, not from a state transfer.
  That path has no threshold, because a learner that has just become a member must get the entries up to that change. It is bounded by the cache.
- A test replaced the next disk once the status showed no lagging replica. For some milliseconds after a wiped node registers, the status still does.

## Not built

- Topic creation, `partition move`, a decommission and `topic alter --replicas` still visit every group on the event loop, once for each call.

Balance without a command has [its own entry](automatic-balancing.md).
