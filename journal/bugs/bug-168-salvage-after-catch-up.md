# Bug 168: salvage omits the records of a catch-up after a restart

- **Found by** an independent test.
- **Symptom:** A member is in a state transfer when the others are lost, and restarts before the salvage. The salvage copies 10 of more than 3,000 records that the member had
  received, and reports only that later records may be missing. Without the restart it copies all.
- **Cause:** Boot reads no segment, so the stored range ends at the base offset of the last transferred file, and `salvage_records` stops there. If the WAL has an entry above the
  checkpoint, its replay even deletes all transferred files, because they can belong to another history.
- **Fix:** Beyond the stored range, salvage reads the last file with a `SalvageReader` that the log keeps until its first append or truncation. Those records are
  reported as perhaps never acknowledged. A transfer pauses applying only once it has started, and takes a checkpoint without carried records after its first chunk, so a
  boot has nothing to replay. That also lets the transfer resume after a crash.
- **Rejected:** Moving the transferred files aside at boot. The import continues the file that holds the applied records, so it would have to be copied.
- **Limit:** A crash before that checkpoint is durable loses the first chunks. Beside a survivor of a later view, that survivor's tail is preferred.
- **Tests:** `SlowTransfer.KeepsItsRecordsForSalvageAcrossACrash`, and `tests/process/salvage/test_salvage_after_catch_up.py` for both cases.
