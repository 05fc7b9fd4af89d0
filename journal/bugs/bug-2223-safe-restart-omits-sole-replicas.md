# Bug 2223: "safe to restart" does not mention partitions with one replica

Open.

- **Found by** an independent test: `cluster status` and the status page called a restart safe, and the clean stop of a node then made partitions with one replica unavailable.
- **Cause:** Such groups are exempt from the check, because they could never pass it. Nothing tells the operator.
- **Proposed fix:** Count them in `cluster.status` and in the response of a drain, and print that count beside the verdict.
- **Test:** `tests/process/status/test_restart_beside_sole_replica.py`.
