# Bug 172: a replica without its checkpoint discarded the last copy of records in its WAL

- **Found by** an independent test.
- **Symptom:** A backup had an acknowledged record only in its WAL, and lost its checkpoint. The other members' segments with that record were damaged.
  The backup was replaced without an archive, and no node could read the record.
- **Cause:** The replica compared its segments with the primary's. If the lineage was shared, it skipped the records in its WAL, in carried runs and behind damage.
- **Fix:** It always compares those too. If the primary cannot read them for six failure timeouts, the replica becomes an `unverified` archive.
- **Test:** `tests/process/damage/test_last_copy_in_wal.py`.
- **Cost:** A slow repair on the primary can cause a needless archive.
- **Remains:** Only segments serve as a donor, so these records do not repair the others. `vrlog storage dump-archive` prints them. The group has a lost range,
  with the waits of [420](bug-420-hard-ceilings.md).
