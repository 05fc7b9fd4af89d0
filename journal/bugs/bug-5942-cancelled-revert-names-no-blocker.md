# Bug 5942: a cancelled revert named no blocker

- **Symptom:** Beside an open transaction and a node crash, `upgrade revert` failed with only "a later change has ended the revert".
- **Cause:** A late blocker cancels a revert from format 8, and the next poll looked for that blocker again. It found none if the blocker had ended, or if a new control primary had no report of its group yet. Both were reproduced in the model; which one that run had is unknown.
- **Fix:** The control primary keeps the cause until the next revert or finalize, and the command then tries once more, as after any blocker. A poll waits for the missing reports.
- **Limit:** The cause is not stored. If it has ended and the primary has changed, the message names the log event that has it.
- **Tests:** `LateRevertBlocker.PollNamesABlockerThatHasEnded`, `NewControlPrimaryAwaitsTheReportOfTheBlocker`.
