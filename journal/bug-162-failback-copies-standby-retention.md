# Bug 162: a failback gives the original cluster the shorter retention of its standby

- **Found by** a reading of the code, and reproduced by the test.
- **Symptom:** the standby was mirrored with `--config retention.ms=1h`. The failback set that limit on the original topic without a notice, which
  then deletes its older records after `record_deletion_delay`. The same holds for `retention.bytes`.
- **Cause:** a mirror took every difference between the two sides for a change in the source.
- **Fix:** the stored progress has `followed_retention_keys`. A key is added once the topic is new or enforces no higher limit than the source, and a promotion removes all.
  Without its key, a lower limit is named and not copied. A lost progress therefore keeps records.
- **Rejected by reasoning:** to store each `--config` in the standby, which misses `--skip-settings` and a standby that 1.4.0 wrote.
- **Test:** `test_162_failback_copies_standby_retention.py`.
- **Cost:** a limit that was lowered between a promotion and the next mirror needs one run with `--config`. A higher limit of the standby is still copied,
  and a topic that is copied anew gets the standby's limits.
- **Second fix:** the `failback` tester found two defects. The first fix compared the target's requested limit, so after a mistaken `--config` was undone
  within its delay, the next mirror set it again and records were deleted. It also had one flag for both limits, so a standby with a higher
  `retention.bytes` never got a shorter `retention.ms`. Now `--config` ends the protection only if a mirror runs after its delay, with the source's limit unchanged or higher.
- **What remains** (same tester, an expected failure): 1.4.0 counts no promotions, so the keys of an earlier failback survive one in each partition that has had
  no record since. One such partition ends the protection of its topic. `--config` with the original's limits avoids it. No fix was tried; one could
  require a `promotion_count`, and the key in every partition.
