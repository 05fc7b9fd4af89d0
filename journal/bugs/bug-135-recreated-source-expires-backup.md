# Bug 135: a recreated source topic's settings expire the backup

- **Found by** an independent test.
- **Symptom:** the source topic was recreated with `retention.ms=10s` while the link was down. The following mirror copied that setting and
  a lower commit, and the backup lost all 1,000 records.
- **Cause:** settings and commits were copied on a timer, and the source was verified only when records arrived. A higher partition count
  was copied before any verification.
- **Fix:** one order for every change: read from the source, verify every partition (`ProgressTracker::update_progress`), then apply. A
  topic ID would be a stronger identity, but librdkafka 2.0 reports none, and the command's own client lacks the mechanisms of
  `--from-config`. The identity is therefore the cluster ID and a record's checksum.
- **Test:** `test_recreated_source_changes_nothing_in_backup` in `tests/process/mirror/test_mirror_progress.py`.
- **Cost:** up to two fetches of the source for each partition, in each `--sync-interval`.

An independent test broke the first fix with `--renumber`: a recreated source that had expired past the copy's end passed without any
comparison. Such a gap is now stored, and the retention is not copied while older records remain.

## A source without a common record

A recreated source that started exactly at the copy's end still passed, because a record that retention had removed counted as equal.

- **Fix:** the verifier reports which records it has compared. A topic without one needs the source's topic ID, which the progress stores. The mirror
  asks for it on a connection of its own, with the credentials of the source's properties. The copier applies the same rule before an append. With no ID,
  the mirror refuses, or with `--renumber` stores a gap.
- **Rejected:** to require an equal ID always. A topic that is restored from its copy has the same records and a new ID.
- **Tests:** `tests/process/mirror/test_source_recreated_at_end_of_copy.py`, `test_source_without_topic_ids_needs_a_common_record`.
- **Cost:** one connection for each topic and minute, and one for each comparison without a record. An idle topic whose records have all expired in a
  source without a readable ID is refused until they expire in the target too.

Two leads from reading were real. A gap also withheld a *longer* retention, so the backup expired before its source; now only a lower limit waits. And an
unchanged commit was never repeated, so the target dropped an idle group after 35 days; now all commits are repeated after 1,000 intervals, and at least
every 2,000 s that an interval allows (`test_follower_repeats_unchanged_commits`).
