# Bug 4228: a decommission right after a control failover moves replicas to a dead node

- **Found by** an independent test.
- **Symptom:** 4 of 12 partitions got the dead node as a target, and the decommission timed out.
- **Cause:** operations planned at once, and a layout takes a node of unknown liveness for one that is up and has unlimited space.
- **Fix:** decommissions, `cluster confirm-loss`, `rebalance start` and a move to such a node answer `unavailable`, which the calling node retries. Other changes leave their plan to the periodic planner.
- **Test:** `FailurePlacement.NoPlanPrecedesTheReportsOfAllNodes`.
- **Cost:** those operations wait for up to `session_timeout` after a failover.
- **A first version** let `topic alter --replicas` succeed without a plan, so the status was healthy and showed no move for a moment. `test_rebooted_old_disk_waits_for_the_other_nodes` failed once by that. The call now waits for the reports too.
