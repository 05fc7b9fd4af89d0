# Bug 3231: after a revert from format 9, the removal of DENY ALL lifted a separate denial

- **Found by:** an independent test of the fix of bug 3204.
- **Symptom:** a user had DENY WRITE and DENY ALL on a topic. After `upgrade revert`, removing DENY ALL exited with 0, and the user could write.
- **Cause:** format 8 refuses that overlap, but format 9 admits it, and the revert merged both into one set of parts.
- **Fix:** the overlap blocks the revert. A complete set of parts that format 9 also treats as DENY ALL does not, so a repeated provisioning blocks nothing.
- **Test:** `Format9Revert.DenialOfAllBesideAnotherDenialBlocksIt`.
- **Cost:** the operator must revoke one of the denials before a revert.
