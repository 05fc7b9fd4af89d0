# Bug 1206: salvage omits a range file that another survivor has

- **Found by** an independent test of 1.6.0.
- **Symptom:** keys were missing from the copy, with `missing_ranges: []`.
- **Cause:** a replica without its checkpoint took the hole between two files for compacted offsets, so no other survivor was
  asked.
- **Fix:** such a replica reports the hole as damage. Its segments also take precedence over a file, which may never have been
  committed.
- **Test:** `LastCompactedCopy.IsNotHiddenByTheMissingFileOfAReplicaWithoutItsCheckpoint`.
- **Cost:** if no survivor has a checkpoint, offsets that compaction has emptied between two files are reported as missing.
