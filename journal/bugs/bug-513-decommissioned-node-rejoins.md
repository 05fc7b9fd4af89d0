# Bug 513: a decommissioned node with a failed disk rejoined

An independent test found it: the node became active, and got replicas of the next topic.

## Cause

The control group refused only the registered DiskId, and a boot without one of its disks has a new one.

## Fix

It also refuses a decommissioned node that registers with metadata. Only an empty node has none.

## Test

`tests/process/membership/test_decommissioned_node_rejoins.py`.

## Cost

None.
