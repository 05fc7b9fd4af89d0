# Bug 3230: at format 9, the removal of ALL succeeded and left rights of an older ALL

- **Found by:** an independent test of the fix of bug 3204. No release has it.
- **Symptom:** ALL was added before and after the finalize, and READ was removed by name. `--remove --operation All` then exited with 0, and the user could still write.
- **Cause:** `AclTable::is_separate` took an incomplete set of parts beside `all` for separate ACLs. They can be the remainder of the older ALL.
- **Fix:** only `has_only_acls` proves that. For other users, the removal revokes `all`, and answers each remaining part with `INVALID_REQUEST`.
- **Rejected:** letting a new ALL absorb a complete set, which misses a set that was incomplete before the finalize.
- **Test:** `UserAdmin.RemovalOfAllNamesTheRemainderOfAnOlderAll`. `RemovesAnAllThatWasAddedBeforeTheFinalize` expects that error too.
- **Cost:** such a user's removal of ALL also reports a failure for an operation that was added by name.
