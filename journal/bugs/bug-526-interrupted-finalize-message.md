# Bug 526: a finalize that a failover interrupted blamed a later change

- **Found by** an independent test.
- **Symptom:** After a failover of the control group between two parts of a large finalize, the command failed with "a later change has ended the finalize".
- **Cause:** That failover and a revert of some topics leave the same metadata, and a poll must not undo the revert (bug 214).
- **Fix:** The error names both causes, and says that running the command again completes it.
- **Test:** `tests/process/upgrades/test_interrupted_finalize_message.py`.
- **Cost:** The operator repeats the command.
