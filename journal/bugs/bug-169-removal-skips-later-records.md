# Bug 169: a removal did not read back the records that were appended while it waited

- **Found by** an independent test.
- **Symptom:** `topic alter --replicas 1` waited for a repair on the remaining member. A segment that was written meanwhile had damage there, and both intact copies were deleted.
- **Cause:** `RemovalCheck` fixed its end offset when it began, which can be days before the removal.
- **Fix:** a round of the check that took more than 1 s is followed by another for the later records. There are at most four, so that a partition whose appends outpace the reads still moves.
- **Test:** `tests/process/damage/test_removal_skips_later_records.py`.
- **Cost:** a move under load also reads the records that arrive during its check.
- **Limit:** damage that arises after a record was read back, or in the records of the last round, is not seen.
