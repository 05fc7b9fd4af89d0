# Bug 525: a polled revert forgets its target

- **Found by** a reading of the fix of [511](bug-511-revert-undoes-finalize.md), and reproduced by the test.
- **Symptom:** An HTTP client that repeated `upgrade.revert` without `format_version` got 4 as the target, then 6, and completion at 6.
- **Cause:** The default is derived from the metadata, which the first step changes.
- **Fix:** The control primary keeps the default until it is reached, or a finalize or another revert replaces it.
- **Test:** `RevertOfSeveralFormats` in `tests/scenarios/revert_test.cpp`.
- **Cost:** None known.
- **Second fix:** A new control primary does not know the target, and the formats below 7, through which the revert passes, cannot hold it.
  It now refuses a call with `is_poll` and without `format_version`, and the client repeats the call with that of its first response.
  A call without `is_poll` is a new revert, as in bug 214.
- **What that left**: `has_started` is false until the last step, so a client passes no `is_poll` before it.
  After a change of the control primary, such a revert from 7 to 4 completed at 5 without an error.
- **Third fix:** A call without `format_version` for a revert of several formats changes nothing, and only returns the target. Its repetition without that argument is refused.
  A client that follows the manual, and passes the version of the first response, works as before.
- **Rejected by reasoning:** Refusing the first call too would break those clients. An earlier `has_started` would make a new control primary refuse the polls of a named revert.
