# Bug 471: below format 4, a takeover from 1.3.0 or 1.4.0 counted as a reboot

- **Found by** an independent test. The fix of [113](bug-113-witness-after-older-release.md) caused it.
- **Symptom:** A process crash beside such a takeover stopped groups of three until the crashed node returned.
- **Cause:** Those releases store no mount ID in the witness. Only a takeover from a release without any witness was exempt from its check.
- **Fix:** The successor of a process that keeps a witness, and that has closed the store, compares no mount ID: the file system has stayed mounted.
  All other checks of the witness apply.
- **Test:** `tests/process/upgrades/test_takeover_below_format_4.py`.
- **Cost:** None.
