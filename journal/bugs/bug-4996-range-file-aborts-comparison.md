# Bug 4996: a range file aborts the comparison of an unusable replica

- **Found by** simulator seed 5033868. No release had it.
- **Trigger:** a replica loses its checkpoint and its segments, and keeps a range file that its group never committed.
- **Cause:** the comparison with the primary assumed that salvaged batches have no gaps, and threw an exception that ended the node.
- **Fix:** such batches count as unverified, so the replica is archived and refilled.
- **Also changed, from a review and without a test:** the comparison ended where the range files had no further batch. It now continues behind them.
- **Test:** `Compaction.RefillsAMemberThatHasOnlyAnUncommittedRangeFile`.
