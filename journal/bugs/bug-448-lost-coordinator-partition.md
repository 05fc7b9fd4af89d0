# Bug 448: a partition of `__consumer_offsets` that had lost its majority stayed lost

`tests/process/consumers/test_lost_coordinator_partition.py` showed it: with two of three members dead, `node decommission --force` never finished, and the
partition's consumer groups never served again.

## Cause

Only a sealed partition could be abandoned, and `__consumer_offsets` can be neither salvaged nor deleted.

## Fix

If the lost nodes return with empty disks, `confirm-restore` resumes the partition from its survivor, as for bug 435.

Otherwise a forced decommission abandons the replica of a node that is down, while a majority of the members is down. Once the remaining
members are no majority, the control group assigns new ones in a later epoch. Their nodes find that no copy has reached that epoch, as in bug 437,
and resume from the survivor after `confirm-restore`. That second step keeps a `--force` that was meant for rack diversity from accepting a loss.

An independent test found two dead ends in that: one lost node decommissioned and the other emptied, and a last survivor that dies too.
A node that has only a learner now counts as lost as well. A survivor that runs 1.4.0 cannot take part until it is upgraded.

## Test

`tests/process/consumers/test_lost_coordinator_partition.py` and `tests/process/consumers/test_partly_replaced_coordinator_partition.py`.

## Cost

Commits that only the lost members had are gone, so their consumers read those records again. Until the partition has resumed, it still refuses restart permits.
