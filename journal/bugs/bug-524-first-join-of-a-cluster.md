# Bug 524: a cluster's first KafkaJS consumer can crash once

- **Found by** `test_roll_causes_no_error_or_rebalance[kafkajs]`, once on a loaded machine.
- **Symptom:** JoinGroup got `COORDINATOR_NOT_AVAILABLE`. The consumer reported a crash and restarted.
- **Cause:** The first FindCoordinator waits until its own node knows the new coordinator partitions. The node that it names can learn of
  them later.
- **Fix:** JoinGroup waits for those partitions too.
- **Test:** `tests/process/consumers/test_first_join_of_a_cluster.py`.
- **Cost:** If they cannot be created, the error comes 5 s later.
