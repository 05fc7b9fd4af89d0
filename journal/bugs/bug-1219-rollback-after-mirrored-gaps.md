# Bug 1219: after a rollback, no replica reads records that share a block with deleted gaps

- **Found by** an independent test: a mirror copies transactions, the operator deletes the records that the refusal of `upgrade revert` names, reverts, and rolls back to 1.5.0.
- **Cause:** the deletion is logical. The batches with fewer records than offsets stayed in the block of the first retained batch. 1.5.0 derives offsets from the record count, so the block fails its check.
- **Fix:** a replica below format 8 counts as converted only once `ExpiredGapFinder` has found no such batch in the block of its start. Otherwise the next checkpoint trims the segment to that start.
  A node lowers its floor only when it is converted, so 1.5.0 refuses a disk that missed the revert.
- **Why the content decides:** `sparse_end` leaves the state with the revert, so a restart, a state transfer or a revert by 1.6.0 would lose it. Trimming every segment with an expired prefix would copy up to a segment for each partition.
- **Wrong guess:** `request_checkpoint` does nothing without a new entry, so the first version waited for ever on an idle partition. It needs `rewrite_checkpoint`.
- **Test:** `test_rollback_after_mirrored_gaps.py`, against the real 1.5.0, also with a node that is down during the revert.
- **Cost:** below format 8, one read of a block for each replica with an expired prefix, once after a boot or a change of format. A revert waits for the copy, and on a full disk for space.
- **Limit:** a block that is damaged at that moment counts as free of gaps.
