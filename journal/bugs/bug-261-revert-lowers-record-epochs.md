# Bug 261: a revert stops the automatic commits of librdkafka in a restored topic (open)

- **Found by** an independent test.
- **Symptom:** A consumer was reading a topic that had been restored with `--as` when `upgrade revert` ran. It read all 50 records, but its group's
  offset stayed at 10 or 15 until it closed. No record is skipped; a crash would repeat them.
- **Cause:** The revert forgets the `min_record_epoch` of [bug 255](bug-255-undelete-under-a-used-name.md), so the remaining records have their stored, lower epoch.
  librdkafka commits only a position above the committed one, and compares the epochs first.
- **An attempt failed:** A hidden setting kept that epoch for the partitions. The first record then had epoch 101 before and after the revert, but 1 after the rollback to 1.4.0,
  which ignores the setting. Back under 1.5.0, epoch 1 ended at offset 0 of 50, so a consumer would start over at each such change of primary. Accepting both
  epochs would avoid that, but not the fall under 1.4.0, for which the revert exists. Only rewriting the stored batches, or refusing the revert, could. The change was not kept.
- **Test:** `test_revert_lowers_no_epoch_of_a_record`, an expected failure.
