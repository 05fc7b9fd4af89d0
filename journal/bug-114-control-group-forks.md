# Bug 114: the control group can fork

Open. Found by reading the design in [metadata-lineage.md](metadata-lineage.md).

## A disk from the time of one node

`test_114_sole_node_disk_forks_cluster.py` restores such a disk, and boots it while the two newer nodes are down. It reuses an offset.

The node cannot detect this. Its disk and configuration are those of a one-node cluster, its machine has rebooted, and no message
arrives. A real one-node cluster has the same inputs after each reboot, and must serve. A rule that refuses the first refuses the
second. Seeds that name the newer nodes change the inputs, and the node then waits for them.

## One partition, added by both histories

The ID of a group is its topic and partition, so a restored control group that reaches no newer node can issue it again.
[Bug 248](bug-248-displaced-group-kept-serving.md) makes `recover-metadata` stop one of the groups, unless they have a common member
or the restored history's has the later membership epoch. The assignments then look like those of one group that has moved. The merge
keeps the later epoch, and does not stop the other replicas at a fork. A fix needs an identity of the group in its assignment, which
is a new field. It has not been tried.
