# Bug 4268: at format 9, a transaction no longer undid the revert of its topic to format 7

- **Found by:** an independent test. No release has it.
- **Symptom:** a first transaction raced with `upgrade revert --topic`. The command failed, the topic stayed at format 7, and transactions on its other partitions failed.
- **Cause:** `revert_format` started a `PendingRevert` only while the cluster's level was exactly 8.
- **Fix:** it starts one at any level from 8, and `has_started` compares the target with format 8 instead of the level.
- **Test:** `Format9Revert.LateBlockerUndoesTheLastStepOfATopic`.
