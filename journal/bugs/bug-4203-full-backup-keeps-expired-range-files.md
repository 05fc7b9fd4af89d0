# Bug 4203: a full backup never frees expired range files

- **Found by** an independent test of 1.6.0.
- **Symptom:** a lower `retention.bytes` freed the other replicas, and this one stayed full and out of sync.
- **Cause:** it applies nothing, and its transfer deleted only segments.
- **Fix:** that of 4201: a file that the donor no longer lists is deleted without a checkpoint.
- **Test:** `LastCompactedCopy.ExpiresOnABackupWithAFullDisk`.
