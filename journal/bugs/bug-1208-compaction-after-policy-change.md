# Bug 1208: records that follow a change to `cleanup.policy=delete` are compacted away

- **Found by** an independent test.
- **Symptom:** the link between a partition's primary and the control primary fails, and `topic alter` succeeds. Of 6,000 records that were acknowledged afterwards, 90 to 2,303 remained.
  A raised `min.compaction.lag.ms`, `retention.bytes` or `retention.ms` had the same window, which the new test shows.
- **Cause:** the permission to remove records was a lease from the last contact with the control primary, which preceded both the change and the appends.
- **Fix:** the [settings barrier](../design/settings-barrier.md), in `Expirer` and `Compactor`.
- **Test:** `ChangedSetting.KeepsLaterRecordsBesideCutLink`, for the four settings. All four fail with `tests/mutation/remove_without_settings_barrier.patch`.
- **Cost:** one call to the control primary before each removal, shared by the partitions of a node.
