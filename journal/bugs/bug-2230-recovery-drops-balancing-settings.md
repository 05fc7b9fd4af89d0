# Bug 2230: `recover-metadata` across a finalize drops pins and balancing settings

- **Found by** an independent test: the control nodes were restored from a backup at format 7, after a finalize, `partition pin` and changes of `auto.balance.*`. The command exited with 0
  and raised the level to 8. Every pin was gone, those settings had their defaults, and no line named them.
- **Cause:** `merge_metadata` calls `clear_newer_fields` with the restored group's format, and `describe_merge` compares the result with the restored metadata, not with the copy.
  By the code, a backup below format 7 loses `min_record_epoch` in the same way, and one below 4 `min_leader_epoch`.
- **Fix:** The first call only raises the control group's format and answers `kUnavailable`. The command repeats, and merges once the group has converted. An interruption leaves the control group behind, so nothing is lost by it.
- **What failed:** With that alone, the group never converted. Its members take the target from their nodes' metadata, and a primary that awaits a recovery has no sessions. It now asks them to copy the committed metadata (`node.adopt_metadata`).
- **Rejected, by reasoning:** Applying the cleared fields after the merge would keep their only copy in the primary's memory, and a failover would lose them.
- **Cost:** About 1 s. With a primary of this release, such a recovery waits until a majority of the control nodes has it too, and says so.
- **Test:** `test_recovery_across_a_finalize_keeps_balancing_settings`.
