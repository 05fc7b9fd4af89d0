# Bug 1225: the mirror skipped records that a truncated source had stored in the last gap

- **Found by** an independent test of 1.6.0.
- **Symptom:** The copy ended with an aborted transaction. The source was restored and reused those offsets. The mirror omitted six records and exited with 0.
- **Cause:** Only the last record was compared, and it lay before the gap. The gap was read only for a partition without stored progress.
- **Fix:** `SourceVerifier::find_doubts` requires that the stored leader epoch does not end below the copy, and that the gap is empty. It runs at each start, sync and append. See [the design](../design/mirror-true-copy.md).
- **What failed:** The first comparison let the new records pass if a later one had their key, although the target had never compacted. The progress now has `was_compacted`.
- **Cost:** One OffsetForLeaderEpoch for each round of appends. One fetch for each round that follows a gap.
- **Test:** `test_records_in_the_last_gap_are_a_divergence`, `test_restore_of_an_aborted_tail_is_a_divergence`.
