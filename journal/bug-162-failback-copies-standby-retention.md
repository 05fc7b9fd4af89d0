# Bug 162: a failback gives the original cluster the shorter retention of its standby

- **Found by** a reading of the code, and reproduced by the test.
- **Symptom:** the standby was mirrored with `--config retention.ms=1h`. The failback set that limit on the original topic without a notice, which
  then deletes its older records after `record_deletion_delay`. The same holds for `retention.bytes`.
- **Cause:** a mirror took every difference between the two sides for a change in the source.
- **Fix:** the stored progress has `follows_retention`. It is set once the topic is new or has no higher limit than the source, and a promotion ends it.
  Without it, a lower limit is named and not copied. A lost progress therefore keeps records.
- **Rejected by reasoning:** to store each `--config` in the standby, which misses `--skip-settings` and a standby that 1.4.0 wrote.
- **Test:** `test_162_failback_copies_standby_retention.py`.
- **Cost:** a limit that was lowered between a promotion and the next mirror needs one run with `--config`. A higher limit of the standby is still copied,
  and a topic that is copied anew gets the standby's limits.
