# Bug 2223: "safe to restart" does not mention partitions with one replica

- **Found by** an independent test: `cluster status` and the status page called a restart safe, and the clean stop of a node then made partitions with one replica unavailable.
- **Cause:** Such groups are exempt from the check, because they could never pass it. Nothing tells the operator.
- **Fix:** `cluster.status` and a finished drain report `unreplicated_group_count`. The commands and the status page print it beside the verdict. The verdict stays, because "no" would stop every roll of such a cluster for good.
- **Test:** `tests/process/status/test_restart_beside_sole_replica.py`.
