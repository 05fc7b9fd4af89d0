# Bug 135: a recreated source topic's settings expire the backup

- **Found by** the `mirror` tester.
- **Symptom:** the source topic was recreated with `retention.ms=10s` while the link was down. The following mirror copied that setting and
  a lower commit, and the backup lost all 1,000 records.
- **Cause:** settings and commits were copied on a timer, and the source was verified only when records arrived. A higher partition count
  was copied before any verification.
- **Fix:** one order for every change: read from the source, verify every partition (`ProgressTracker::update_progress`), then apply. A
  topic ID would be a stronger identity, but librdkafka 2.0 reports none, and the command's own client lacks the mechanisms of
  `--from-config`. The identity is therefore the cluster ID and a record's checksum.
- **Test:** `test_recreated_source_changes_nothing_in_backup` in `tests/integration/mirror/test_mirror_progress.py`.
- **Cost:** up to two fetches of the source for each partition, in each `--sync-interval`.

The `lastcopy` tester broke the first fix with `--renumber`: a recreated source that had expired past the copy's end passed without any
comparison. Such a gap is now stored, and the retention is not copied while older records remain. By reading, a recreated source that starts
exactly at the copy's end in every partition still passes.
