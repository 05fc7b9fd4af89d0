# Bug 4265: a revert from format 9 closed every transactional ID to clients without SASL

- **Found by:** an independent test of the fix of bug 3204. No release has it.
- **Symptom:** a user had ALL on the cluster, topic `*` and group `*`. After `upgrade revert`, another producer got a fatal `TRANSACTIONAL_ID_AUTHORIZATION_FAILED`.
- **Cause:** the revert stores `administer` on the cluster, which names every transactional ID and lets its holder describe them. `is_expansion_exact` checked only topics and groups.
- **Fix:** an allowance also needs a right on every ID, or it blocks the revert. The message advises `administer` on the cluster, because a right on IDs would block format 7.
- **Test:** `Format9Revert.AllOnTheClusterWithoutEveryTransactionalIdBlocksIt`.
- **Cost:** such an administrator needs one more grant before a revert, also where every node requires SASL.
