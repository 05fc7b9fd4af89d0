# Bug 483: a node that rebuilds peer-generations.frame can stop hearing its peers

- **Found by** `test_node_repairs_damage_without_an_operator`, in one of nine runs of the suite.
- **Symptom:** About 100 ms after a boot without the file, the node's replicas stopped following, and reported their peers as
  "unreachable or replaced" until the next restart.
- **Cause:** The fix of [110](bug-110-lost-peer-generations.md) retries a failed request for a peer's file by publishing the durable generations to the shards again.
  That copy was set only at boot. The shards then held the frames of peers that had already reported, and nothing asked those again.
- **Fix:** Each completed write updates the copy.
- **Test:** `tests/process/restore/test_retry_of_generation_report.py`, which failed in 3 of 3 runs without the fix.
- **Cost:** None.
