# Bug 5204: after a revert, `topic undelete` names causes that do not apply

- **Found by** an independent test, with a deleted topic that has `message.timestamp.after.max.ms`.
- **Cause:** the message listed the two blockers of 1.5.0, and discarded the text of `find_topic_revert_blocker`.
- **Fix:** the message has that text.
- **Test:** `LateRevertBlocker.RefusedUndeleteNamesTheSetting`.
