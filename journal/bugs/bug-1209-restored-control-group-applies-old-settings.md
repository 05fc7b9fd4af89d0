# Bug 1209: restored control nodes apply their old retention or policy to intact partitions

- **Found by** an independent test.
- **Symptom:** the control nodes return from block snapshots a few seconds before the other nodes. 200 of 300 acknowledged records were gone from all replicas.
- **Cause:** the restored control primary confirmed its old settings. The nodes that then proved it outdated also gave the partition its majority, and the lease outlasted their report.
- **Fix:** the [settings barrier](../design/settings-barrier.md) fails once such a node has registered. It also compares the metadata of a majority and of every reachable member
  with that of the control group, so it does not depend on their reaching the control primary.
- **Test:** `ChangedSetting.SurvivesRestoreOfControlGroup`, which fails with `tests/mutation/barrier_trusts_restored_control_group.patch`. `AppliesWhileOneMemberIsDown` and
  `AppliesWhileOneMemberReachesNoControlNode` check that removal continues beside ordinary faults.
- **Cost:** one call to each peer for each branch of the metadata. Beside a member of an older release, the first removal after a start waits for `session_timeout`.
- **What failed:** the first version of the test cut the primary's link for 3 s. The old connection delivered the change once the link healed, so the test needs the connection to time out.
