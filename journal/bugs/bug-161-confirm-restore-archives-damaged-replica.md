# Bug 161: `confirm-restore` archived a damaged replica that only salvage could read

- **Found by** a review of the second fix of [bug 435](bug-435-group-newer-than-backup.md). No release has it.
- **Symptom:** the command archived the damaged sole replica of a partition that nobody had restored. Salvage could no longer read it, and a second
  confirmation reused its offsets.
- **Cause:** a directory whose durable record is destroyed looks like one that a restore left behind.
- **Fix:** such a directory of an assigned partition asks the members for their end offsets. It becomes an archive only if it has no readable record beyond
  the end of a running member. Otherwise the status and the command name salvage.
- **Rejected:** to act on evidence of a restore. Lost shard records count as a restore too, and the first boot erases the difference.
- **Test:** `tests/process/restore/test_confirm_restore_keeps_damaged_replica.py`.
- **Cost:** one read of the last segment, and a periodic call to each member while no primary serves. A leftover with such records keeps its
  group waiting until the operator moves it away.
