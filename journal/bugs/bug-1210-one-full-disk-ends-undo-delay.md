# Bug 1210: one full disk of three makes a delayed DeleteRecords final

- **Found by** an independent test.
- **Symptom:** the disk of a primary's node fills during the delay. 126 to 136 of 200 partitions could not be undeleted, although no append failed.
- **Cause:** `DeleteHandler` used the condition on which a primary refuses appends. It holds for the local disk alone, until the paced handover reaches the partition.
  It also holds for a full backup while the third member restarts.
- **Fix:** the delay ends only if a majority of the members has a full disk, as the delays of the control group do.
- **Test:** `FullDisks.OneEndsNoDelayOfDeleteRecords`, which fails with `tests/mutation/one_full_disk_ends_undo_delay.patch`, and `FullDisks.MajorityEndsDelayOfDeleteRecords`.
- **Cost:** with one member full and another down, DeleteRecords frees space only after `record_deletion_delay`. Ending the delay there was rejected, because an ordinary restart would do it.
