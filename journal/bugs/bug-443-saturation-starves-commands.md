# Bug 443: producers that saturate a partition hold off its retention

- **Found by** an independent test.
- **Symptom:** under eight pipelining producers, retention paused for 11 s, and the partition held 2.8 GiB with a limit of 32 MiB.
- **Cause:** the state machine and `PrimaryReconciler` proposed only if the pipeline had space at a tick, and waiting requests
  took all space as soon as it was free.
- **Fix:** `HostedReplica` remembers that it has refused such a proposal, and runs both again when space is free, before it admits
  a request.
- **Test:** `tests/process/producers/test_saturated_partition_retention.py`.
- **Cost:** at most one more run of both for each refusal.
