# Bug 168: salvage omits the records of a catch-up after a restart (open)

- **Found by** the `upkeep` tester.
- **Symptom:** A member is in a state transfer when the others are lost, and restarts before the salvage. The salvage copies 10 of more than 3,000 records that the member had
  received, and reports only that later records may be missing. Without the restart it copies all.
- **Cause:** Boot reads no segment, so the stored range ends at the base offset of the last transferred file, and `salvage_records` stops there. If the WAL has an entry above the
  checkpoint, its replay even deletes all transferred files, because they can belong to another history.
- **Fix:** None was attempted. For the first case, `salvage_records` could continue with a `SalvageReader`. It must keep that reader between calls, since a new one scans the file from its start.
- **Test:** `tests/process/salvage/test_salvage_after_catch_up.py`, for both cases.
