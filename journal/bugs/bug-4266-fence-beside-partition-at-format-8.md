# Bug 4266: a fence at format 9 leaves the lost transaction open in a partition at format 8

- **Status:** open.
- **Found by:** an independent test of the fix of bug 1223.
- **Symptom:** the coordinators were restored from a backup at format 9 after a revert. The restarted producer's commits succeeded, and none became readable until `transaction abort`.
- **Cause:** the fence depends on the coordinator's format, and ends the producer ID. `end_predecessors` depends on the participant's format, and runs only for the successor's first update.
- **Rejected:** removing that condition. A coordinator of 1.6.0 omits the commits of other producer IDs, so a partition could abort a committed transaction.
- **Not tried:** the coordinator keeps the fenced producer ID, and sends its ending update to each participant that the successor adds.
- **Test:** `RestoredCoordinator.NewProducerIdAbortsTheLostTransactionInAPartitionAtFormat8` is the expected failure.
