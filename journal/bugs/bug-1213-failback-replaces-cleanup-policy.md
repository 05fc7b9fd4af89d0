# Bug 1213: a failback copied the standby's policy, and the original deleted its records

- **Found by** an independent test of 1.6.0.
- **Symptom:** A compacted original got `delete`, so its inactive `retention.ms` expired all 100 keys. An original with `delete` got `compact`, and kept 10 of 100 records.
- **Cause:** Only the two retention keys were protected, by their configured values instead of their effect.
- **Fix:** `reject_stricter_setting` protects all five removal settings by their effect. Where the policies differ, the topic gets one that removes only what both would.
- **Rejected:** Keeping the original's `compact`. It would compact the records that the standby took under `delete`, which is bug 1211 in the other direction.
- **Cost:** A compacted original grows without limit after such a failback, until `--config cleanup.policy=compact` or `topic alter` restores its policy. The mirror names the rejected limit.
- **Test:** `test_failback_makes_the_original_remove_no_more_records`.
