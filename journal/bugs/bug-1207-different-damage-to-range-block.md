# Bug 1207: different damage to one block of a range file is never repaired

- **Found by** an independent test of 1.6.0.
- **Symptom:** reads failed for good, although each byte was intact on two of three replicas.
- **Cause:** the copier took only whole blocks.
- **Fix:** where all donors report damage, it fetches their raw bytes and uses `combine_blocks`, as for segments. `ReadRangeFile`
  with `max_size=0` asks for them, so no format is needed: a node of 1.6.0 answers with a failure, and supplies no bytes.
- **Test:** `LastCompactedCopy.IsCombinedFromDifferentlyDamagedBlocks`.
