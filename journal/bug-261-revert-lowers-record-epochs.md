# Bug 261: a revert stops the automatic commits of librdkafka in a restored topic (open)

- **Found by** the `undelete` tester.
- **Symptom:** A consumer was reading a topic that had been restored with `--as` when `upgrade revert` ran. It read all 50 records, but its group's
  offset stayed at 10 or 15 until it closed. No record is skipped; a crash would repeat them.
- **Cause:** The revert forgets the `min_record_epoch` of [bug 255](bug-255-undelete-under-a-used-name.md), so the remaining records have their stored, lower epoch.
  librdkafka commits only a position above the committed one, and compares the epochs first.
- **No fix was tried.** A hidden setting would survive the revert, but 1.4.0 would ignore it. A consumer that moved from such a primary to one of
  1.5.0 would then start over.
- **Test:** `test_revert_lowers_no_epoch_of_a_record`, an expected failure.
