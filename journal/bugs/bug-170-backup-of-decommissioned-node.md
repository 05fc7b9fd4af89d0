# Bug 170: the backup of a decommissioned node supplies no records (open)

- **Found by** the `upkeep` tester.
- **Symptom:** A partition's members were decommissioned after a backup, and its new members were then restored or emptied. The restored former
  member exits with status 78 and the advice to empty its directory. After `confirm-restore`, which lists the loss, the partition resumes at offset 0.
  After a plain `partition move`, the same steps return the records of the backup.
- **Cause:** `find_refusal` refuses every decommissioned node that has metadata.
- **No fix was tried.** The control group could admit such a node only to supply records. No documented step reads its backup, not even salvage.
- **Test:** `tests/process/restore/test_backup_of_decommissioned_node.py`, an expected failure.
