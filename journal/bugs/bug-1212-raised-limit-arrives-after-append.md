# Bug 1212: the target applied its old `retention.bytes` after the mirror had raised it

- **Found by** an independent test of 1.6.0.
- **Symptom:** Beside a link that lost packets for 1.5 s, the target retained about 1,050 of 6,001 records.
- **Cause:** The mirror appended once `topic.alter` had committed, and the primary trusted its old settings for `session_timeout`. A raise in the source also reached the target after the records.
- **Fix:** The target's primary removes records only behind the settings barrier of bug 1208, so the mirror needs no wait. A raise in the source is copied before the records, as for bug 1211. A target of 1.6.0 keeps the first half of the bug.
- **Cost:** Those of bugs 1208 and 1211.
- **Test:** `ChangedSetting.KeepsLaterRecordsBesideCutLink` for the target, and `test_setting_reaches_the_target_before_later_records` for the source. The reported case retains 6,001 of 6,001 records.
