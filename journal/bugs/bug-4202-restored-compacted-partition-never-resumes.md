# Bug 4202: a compacted partition never resumes from three backups

- **Found by** an independent test of 1.6.0.
- **Symptom:** no primary, because two members needed a state transfer from one that lacked its range files.
- **Cause:** that member had deleted its segments, and a transfer never passed a missing file.
- **Fix:** that of 1202.
- **Test:** `ReturningMember.LosesNoRecordThatEveryBackupHolds`.
