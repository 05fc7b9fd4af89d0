# Bug 5215: adding the fourth to sixth pod restarted all others

- **Found by** an independent test: the pod templates for `replicas=3` and `replicas=4` differed.
- **Cause:** The pods had the Job's `VRLOG_ADMIN`, which names nodes 4 to 6 if they exist ([bug 4911](bug-4911-second-cluster.md)).
- **Fix:** A pod names itself and the seeds. The Job keeps its list.
- **Test:** `test_replica_count_does_not_change_the_pod_template`.
