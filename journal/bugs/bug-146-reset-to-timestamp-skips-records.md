# Bug 146: `group reset --to TIMESTAMP` skips newer records

- **Found by** an independent test.
- **Symptom:** under load, about 20 of 30 resets committed beyond a record that was newer than their timestamp.
- **Cause:** a partition without a match got its end offset, which was read after the search.
- **Fix:** `resolve_position` reads the ends first.
- **Test:** `tests/process/consumers/test_reset_to_timestamp.py`.
- **Cost:** one more ListOffsets if every partition has a match.
