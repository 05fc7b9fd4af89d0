# Bug 1224: a finished copy lacked keys of a table that was updated meanwhile

- **Found by** an independent test of 1.6.0.
- **Symptom:** A run without `--follow` exited with 0, and its copy had 18,316 of 60,000 keys.
- **Cause:** It stopped at the end offset of its start. Compaction had removed records below that offset in favor of records above it.
- **Fix:** `CompletionCheck::is_finished` reads on in rounds until one has no gap that compaction can have left. See [the design](../design/mirror-true-copy.md).
- **Cost:** The run in the report copied 88,003 records for its 60,000 keys. A run that stays slower than the compaction now fails after `--timeout`.
- **Test:** `test_run_reads_the_records_that_replace_removed_ones`, `test_run_fails_if_it_cannot_catch_up_with_compaction`.
