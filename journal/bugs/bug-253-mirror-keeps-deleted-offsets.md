# Bug 253: deleted consumer offsets survive a failover, and return with the failback

- **Found by** an independent test.
- **Symptom:** after `group delete` in the source, the group read 100 records there, but 20 after a planned failover, and 20 after the failback.
- **Cause:** the mirror visited only the commits that the source has.
- **Fix:** it deletes a commit from the target with OffsetDelete if the source lacks it before and after the verification, and the copied offsets of
  [bug 217](bug-217-lowered-commit-not-copied.md) show that both sides had it. In a failback, those of the source show that. A process lists the target's groups
  at its start and with each repetition of the commits, and otherwise compares with what it has copied.
- **What is no deletion:** a group that a listing omits, so each is asked for by name. A first commit that the standby refused, so the copied offsets
  contain -1 until it has succeeded. A topic that was restored from the backup and has no commits yet, so they contain the source's topic ID.
- **Test:** `tests/process/mirror/test_mirror_keeps_deleted_offsets.py`.
- **Cost:** the mirror's user needs `administer` on the target's groups, or the deletion is reported as an omission. One listing, and one OffsetFetch for each
  copied group, at those times. An expiry in the source is copied like a deletion. A commit that only 1.4.0 has copied counts as the target's own.
