# Bug 519: A revert beside a sealed partition starts and never ends

- **Found by** an independent test.
- **Symptom:** After a control failover, `upgrade revert` lowered all topics and waited for its whole timeout, without naming the partition.
- **Cause:** The refusal needed the group's last report, which only the former control primary had.
- **Fix:** A group without a report counts as having its topic's format.
- **Test:** `tests/process/salvage/test_sealed_partition_blocks_revert.py`.
- **Cost:** After a failover, a partition that was sealed before the finalize also refuses the revert, until its topic is deleted.
