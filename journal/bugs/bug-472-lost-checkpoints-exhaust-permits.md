# Bug 472: a node that lost the checkpoints of four or more partitions never repaired them

- **Found by** an independent test.
- **Symptom:** the replicas waited for a primary although each had one. The shard's other transfers and repairs stopped too.
- **Cause:** the comparison of an unusable replica's segments held the transfer permit of one chunk while it waited for that of
  the next. A shard has four permits.
- **Fix:** it returns the permit first. The other users of `TransferLimiter` already do.
- **Test:** `tests/process/damage/test_lost_checkpoints_exhaust_permits.py`.
- **Cost:** none.
