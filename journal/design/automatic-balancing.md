# Automatic balancing

## Problem

Only `rebalance start` moved a replica onto a new node or off a disk that filled faster, and it evened primaries by count. With skewed load one disk
reached its limit while the cluster had space. The feature is on by default, so its main risk is a move that nobody needs.

## Decisions

| Question | Options | Choice |
|---|---|---|
| What starts a rebalance? | A threshold on node figures; the planner itself with wide tolerances | The planner. A threshold stays exceeded where racks or partition sizes forbid a move, and every check would then run the narrow plan, which removes the hysteresis. |
| Which goals run? | All, as for the command; those that have fired | Those, and the primaries after any copy. The exchange of large for small replicas never runs: it copies bytes that no disk needs. |
| Trigger for disks | Distance from the mean; difference of two nodes | The difference. All nodes of a small rack are above the mean, and would trade replicas for ever. |
| Traffic | The growth of `stored_size`; a counter in each group's report; each node's busiest groups | The last. Growth omits fetches, and a counter for fetches would wake idle replicas. A moving average is linear, so its sum over the nodes is right while a primary changes, and it survives a failover of the control group. |
| Traffic against counts | One after the other; a limit | A change for the counts may not take a node above the limit that the traffic goal enforces. The mutation `counts_undo_traffic` removes that rule. |
| A failover during a run | Plan again; end the run | End it. A new plan would count the copies in flight twice. |
| A roll during a run | Keep the plan; end the run | End it. A roll takes hours, and the plan would be stale. |
| Does the command respect pins? | Yes; no | No, as in 1.5.0. It unpins what it moves. |
| Existing clusters | On at the finalize; off with a hint | Off. Their explicit assignments have no mark, because formats 1 to 7 cannot hold one. |

## Results on a model

These are plans, not timings. `tests/unit/control/auto_balance_test.cpp` has the cases.

| Case | Result |
|---|---|
| Nine disks of 1, 2 and 4 units fill to 80% in 120 steps, with rates that differ thirtyfold, 10 seeds | The disks end within 3.6 to 7.3 points. The copies are at most 0.33 of the bytes that would have to move at the end, because partitions move while they are small. |
| Sizes and traffic vary by a tenth every ten minutes, 10 seeds | No change in three hours once the cluster has settled |

## Cost of planning

CPU time of one thread, on a loaded machine, after a tenth of the nodes is added. Only the last column runs on the event loop, beside the copy of the view.

| Nodes | Partitions | Check of the balanced cluster | Check that finds the imbalance | Plan | Applying 256 moves |
|---|---|---|---|---|---|
| 1,000 | 2,000 | 35 ms | 36 ms | 94 ms | 0.7 ms |
| 1,000 | 100,000 | 454 ms | 1.4 s | 5.1 s | 2.6 ms |
| 30 | 100,000 | 334 ms | 511 ms | 106 s | 2.3 ms |

The last plan visits the 11,000 replicas of a node for each of its 36,000 moves. Remembering the failed searches of `spread_topic_primaries`
has since taken it to 23 s, in a run that also compiled more of the planner with -O2. It delays no append and no repair, because it has its own worker.

## Wrong guesses

- Separate tolerances for each goal were expected to be enough. Under noise, 2 of 10 seeds still moved after two hours. A count stayed beyond its tolerance
  because a disk's range or the traffic limit forbade the move, and noise lifted that limit for five minutes. One replica went back to the node that it had left.
  A move for the counts must now go to a node that is 4 points emptier, and a check has a lower traffic limit than the plan.
- A new cluster was expected to pass the check. With five or seven nodes in three racks it did not: creation spreads each topic, which leaves the totals
  uneven. The check now ignores a move that concentrates a topic, and tolerates half of the mean count instead of three tenths.
- The rate limit of a stopped rebalance was kept until no group had a learner. It then also throttled the rebuild of the node whose failure had stopped it
  (bug 4940). A rebuild, a decommission or a revert now lifts it; a learner that replaces a down or leaving member [ignores it](../bugs/bug-4940-rebuild-at-rebalance-rate.md) during a `rebalance start` too. The first step of a revert was no blocker, so the revert waited for the whole plan (bug 4941).
- The benchmark first stopped its load when the disks were 80% full. On an overloaded machine the generator's backlog then filled them all, within 7 s of each other.
  It now runs for a fixed time.

## Not built

- Exchanges of primaries. A node with two equally busy partitions keeps them if moving either would overload its peer.
- A move of a replica for the sake of traffic. Primaries change only among a group's members.
