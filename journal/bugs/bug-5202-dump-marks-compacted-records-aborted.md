# Bug 5202: `dump-archive` presents committed records as aborted

- **Found by** an independent test of 1.6.0.
- **Symptom:** compacted records had a `producer_id`, and that producer's next marker was a later abort.
- **Cause:** compaction removes markers, and keeps the transactional bit.
- **Fix:** the records of range files get no `producer_id`.
- **Test:** `test_dump_gives_compacted_records_no_producer`.
