# Bug 170: the backup of a decommissioned node supplies no records

- **Found by** an independent test.
- **Symptom:** A partition's members were decommissioned after a backup, and its new members were then restored or emptied. The restored former
  member exits with status 78 and the advice to empty its directory. After `confirm-restore`, which lists the loss, the partition resumes at offset 0.
  After a plain `partition move`, the same steps return the records of the backup.
- **Cause:** `find_refusal` refuses every decommissioned node that has metadata.
- **Fix:** `vrlog node recommission` makes the node active again, so that the path of a plain move applies. The refusal names that command first.
- **Rejected:** Admitting such a node automatically, which would let a retired machine that boots by accident receive replicas. Reusing `node undrain`, whose late
  retry would then undo a finished decommission.
- **Test:** `tests/process/restore/test_backup_of_decommissioned_node.py`.
