# Bug 517: a roll gives DeleteRecords and idle producers a retriable error

- **Found by** the `sequence` tester.
- **Symptom:** 7 of 4,221 deletions got NOT_LEADER_OR_FOLLOWER, and 4 or 5 sends of 12 default kafka-python producers failed in each roll.
  1.4.0 has neither.
- **Cause:** the fixes of bugs 144 and 202 refuse what they cannot prove to be in order, also in a planned handover.
- **Fix:** none yet; it is open. The refusals stay because they replaced lost and reordered records.
- **Test:** `tests/regressions/test_517_delete_records_in_a_roll.py`.
- **Cost:** none.
