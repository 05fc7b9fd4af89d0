# Bug 4204: one large record stops a partition's compaction

- **Found by** an independent test of 1.6.0.
- **Symptom:** every pass failed with `the record at offset=0 compresses to size=22020692`.
- **Cause:** a batch that loses a record is compressed again at zstd's level 3, whose window of 2 MiB is smaller than the
  producer's.
- **Fix:** a single record that grows beyond 1 MiB and its original batch is compressed with a window of up to 128 MiB, and at
  level 19 if it still exceeds the largest batch. Other batches keep their bytes.
- **Test:** `RangeBuilding.KeepsALargeRecordAsSmallAsItsProducerHasMadeIt`.
- **Rejected:** keeping the batch whole would leave two records of one key below the compacted end.
