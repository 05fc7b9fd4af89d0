# Bug 114: the control group can fork

Partly open. Found by reading the design in [metadata-lineage.md](../design/metadata-lineage.md).

## A disk from the time of one node

`tests/process/restore/test_sole_node_disk_forks_cluster.py` restores such a disk, and boots it while the two newer nodes are down. It reuses an offset.

The node cannot detect this. Its disk and configuration are those of a one-node cluster, its machine has rebooted, and no message
arrives. A real one-node cluster has the same inputs after each reboot, and must serve. A rule that refuses the first refuses the
second. Seeds that name the newer nodes change the inputs, and the node then waits for them.

The argument needs the configuration to be as old as the disk, so a restore of only the data directory can be protected.

- **Fix:** The control primary of a one-node cluster defers the registration of a second node while it has fewer than two seeds. A cluster without
  topics is exempt, so that nodes with one common seed can still form one. `vrlog dev up --nodes` extends the seeds and restarts the node.
- **Test:** `SoleMember.ThatIsItsOwnOnlySeedAdmitsNoSecondNode`, and the test above. Its case that restores the configuration too is an expected failure.
- **Cost:** One restart before such a cluster grows. A cluster that an earlier release has grown is protected only once its seeds are changed.

## One partition, added by both histories (fixed)

The ID of a group is its topic and partition, so a restored control group that reaches no newer node can issue it again.
[Bug 248](bug-248-displaced-group-kept-serving.md) makes `recover-metadata` stop one of the groups. It missed those that have a common member,
or of which the restored history's has the later membership epoch, because the assignments then look like those of one group that has moved.

- **Symptom:** After the merge, the partition had no primary in the status, or a member that never caught up.
- **Fix:** From format 7 an assignment names the branch of the metadata that founded its group, and different branches mean two groups. The one with
  the later membership epoch in the restored history stays, so no epoch decreases for a replica that keeps running. A common member is stopped only if its node follows
  the displaced history. A report counts as displaced only for a member that the kept group lacks.
- **Test:** `tests/process/restore/test_partition_founded_twice.py`.
- **Cost:** 5 bytes for each partition. A revert clears the field, and groups that were founded below format 7 have none, so they keep the bug.

### The kept group has a displaced member (fixed)

- **Found by** an independent test, with the groups on nodes 3, 5, 6 and on nodes 4, 1, 3. The fix of bug 248 already had this gap.
- **Symptom:** After the merge and `resolve-forks`, the kept group served with two members, but the status said "no primary". Node 3 stayed a learner.
- **Cause:** Before the merge, the kept group's primary took the other group's replica on node 3 for the successor of its lost member, and started an epoch with it.
  The merge displaced that replica, so the control primary dropped every report of the group. A primary replaces members only once the assignment has its epoch.
- **Fix:** A report of a later epoch counts if a majority of its members are in the kept assignment and not displaced. The group then replaces the stopped member as usual.
- **Test:** `tests/unit/control/displaced_group_test.cpp`.
- **Cost:** None.

### A primary adopted a replica of the other group (fixed)

- **Cause:** Both groups had the same view number, so the primary took that replica's `StartViewOk` for an acknowledgement. It compares the entry only if it
  is in memory. After a restart, a shorter log ends below the checkpoint, and the replica counted as caught up. On real processes, a group with 1 record
  excluded the replica with `event=peer_diverged`, and one with 13 started an epoch with it.
- **No records were mixed.** An acknowledgement below the checkpoint commits nothing, and an entry is appended only to its parent. The replica refused the
  state transfer with "has another committed history". The group only had a member that could never acknowledge.
- **Fix:** The first acknowledgement of a learner counts only if its entry is in the primary's memory.
- **Test:** `StaleMessages.AcknowledgementBelowTheCachedLogMakesNoLearnerCaughtUp`.
- **Cost:** None that a test shows. A learner that is behind the primary's memory needs a state transfer anyway.

## Decommissioned nodes (fixed)

An independent test reused an offset in a one-node cluster that had once replaced its machine. Both the wait for unknown seeds and the check before growth counted
decommissioned nodes. They no longer do. The check still accepts any two seeds, even if one is a decommissioned node's.
The test is `test_decommissioned_node_does_not_count_as_a_known_seed`.
