# Bug 4261: the remedy of `may have missed a tombstone` did not end the failure

- **Found by** an independent test of the fix of bug 2233. No release has this regression.
- **Symptom:** In a backup with a longer retention than its source, 30 remedies in a row named partition 0 with a rising offset. Each deleted the records that the backup had kept beyond the source.
- **Cause:** A failed check stored nothing. Each run compared the keys again from the source's current start, which had passed further keys, and ended at the first partition.
- **Fix:** The check advances, and the progress keeps the offset below which the target's keys are unverified. The mirror fails while the target starts below it, and prints the command for every such partition.
  `--keep-unverified-keys` discards that offset. It is a new option, because only the operator can know that the topic gets no tombstones, and the other remedy destroys records.
- **Cost:** A later update of all unverified keys no longer ends the failure.
- **Tests:** `test_remedies_of_one_run_suffice_while_the_start_of_the_source_moves` and `test_unverified_keys_are_kept_on_request`.
