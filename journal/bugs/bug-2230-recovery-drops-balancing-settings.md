# Bug 2230: `recover-metadata` across a finalize drops pins and balancing settings

Open.

- **Found by** an independent test: the control nodes were restored from a backup at format 7, after a finalize, `partition pin` and changes of `auto.balance.*`. The command exited with 0
  and raised the level to 8. Every pin was gone, those settings had their defaults, and no line named them.
- **Cause:** `merge_metadata` calls `clear_newer_fields` with the restored group's format, and `describe_merge` compares the result with the restored metadata, not with the copy.
  By the code, a backup below format 7 loses `min_record_epoch` in the same way, and one below 4 `min_leader_epoch`.
- **Proposed fix:** Apply the cleared fields in a second step, once the control group has converted.
- **Test:** `test_recovery_across_a_finalize_keeps_balancing_settings`.
