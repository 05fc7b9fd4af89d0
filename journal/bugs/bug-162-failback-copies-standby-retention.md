# Bug 162: a failback gives the original cluster the shorter retention of its standby

- **Found by** a reading of the code, and reproduced by the test.
- **Symptom:** the standby was mirrored with `--config retention.ms=1h`. The failback set that limit on the original topic without a notice, which
  then deletes its older records after `record_deletion_delay`. The same holds for `retention.bytes`.
- **Cause:** a mirror took every difference between the two sides for a change in the source.
- **Fix:** the stored progress has `followed_retention_keys`. A key is added once the topic is new or enforces no higher limit than the source, and a promotion removes all.
  Without its key, a lower limit is named and not copied. A lost progress therefore keeps records.
- **Rejected by reasoning:** to store each `--config` in the standby, which misses `--skip-settings` and a standby that 1.4.0 wrote.
- **Test:** `tests/process/mirror/test_failback_copies_standby_retention.py`.
- **Cost:** a limit that was lowered between a promotion and the next mirror needs one run with `--config`. A higher limit of the standby is still copied,
  and a topic that is copied anew gets the standby's limits.
- **Second fix:** an independent test found two defects. The first fix compared the target's requested limit, so after a mistaken `--config` was undone
  within its delay, the next mirror set it again and records were deleted. It also had one flag for both limits, so a standby with a higher
  `retention.bytes` never got a shorter `retention.ms`. Now `--config` ends the protection only if a mirror runs after its delay, with the source's limit unchanged or higher.
- **Third fix** (same test): 1.4.0 counts no promotions, so the keys of an earlier failback survived one in each partition that had had no record since.
  Stored keys now count only with a `promotion_count`. So for a target of 1.4.0, a limit that was lowered while no mirror ran is named, and needs `--config` once.
- **What remains** (an expected failure): the count is stored under 1.5.0, the cluster is rolled back, 1.4.0 both promotes and demotes the topic, and no mirror
  copies into it before the next upgrade. The count is then unchanged. Distrusting every progress that trails the partition's end would cover such a topic if it
  got a record, but also every mirror that was killed under load. That was not tried.
