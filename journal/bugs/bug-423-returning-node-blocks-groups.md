# Bug 423: a node that returns from a partition takes back healthy groups, and stops them

- **Found by** an independent test.
- **Symptom:** node 1 was cut off with five batches of 11 MB in flight. It returned, led the control group and a healthy partition
  again, and both accepted nothing while its other replicas caught up.
- **Cause:** that of [bug 422](bug-422-stalled-groups-block-others.md). The abandoned entries stay unapplied until the state
  transfers end.
- **Fix:** the same: these entries leave the ring.
- **Test:** `tests/process/damage/test_returning_node_blocks_groups.py`.
- **Cost:** that of [bug 421](bug-421-wal-deadlock.md).
