# Bug 1211: the target went on compacting after the source had changed to `delete`

- **Found by** an independent test of 1.6.0.
- **Symptom:** The source kept 6,001 records and the copy 25 to 127.
- **Cause:** Records were appended at once, and settings copied every `--sync-interval`.
- **Fix:** A copier reads the source's removal settings between its fetch and its append. A change starts a new session, which alters the target first. The target's barrier (bug 1208) does the rest. See [the design](../design/mirror-true-copy.md).
- **Cost:** One DescribeConfigs for each round of appends to a topic that is compacted, has `retention.bytes`, or retains an hour or less. The median lag rose from 3-4 ms to 5-6 ms.
  A vrlog source without a control quorum answers that request late, which delays the copying of those topics.
- **Test:** `test_setting_reaches_the_target_before_later_records`. A Kafka 4.4.0 source kept its 6,001 records in the copy too.
