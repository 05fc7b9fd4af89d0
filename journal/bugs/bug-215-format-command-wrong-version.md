# Bug 215: finalize and revert report a format that is not active

- **Found by** an independent test.
- **Symptom:** at format 5, `finalize --format-version 4` and `revert --format-version 99` exited with 0 and called that version
  active.
- **Cause:** both took a version on the wrong side of the active one for a finished change.
- **Fix:** both refuse it. The default version of a revert is at most the active one, because a pending finalize can have raised
  the floor by several versions.
- **Test:** `tests/process/upgrades/test_format_command_wrong_version.py`.
- **Cost:** a script that relied on the false success must check the status first.
