# Bug 239: the mirror reports a lag of 1 while it copies nothing

- **Found by** an independent test.
- **Symptom:** with a target partition that had lost its majority, the report said `lag=1` and `problem=null` for 45 s, while 100,000
  records were missing.
- **Cause:** all threads were in retries against the target, so none refreshed the source's ends.
- **Fix:** the report has a problem, and no lag, once the last comparison of all ends is 10 s overdue.
- **Test:** `test_lag_is_unknown_while_target_partition_is_unavailable` in `tests/process/mirror/test_mirror_progress.py`.
- **Cost:** a pass over the settings and commits that takes more than 10 s also hides the lag.
