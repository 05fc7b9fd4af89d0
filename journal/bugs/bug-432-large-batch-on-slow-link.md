# Bug 432: on a slow link a large batch is never acknowledged

- **Found by** two independent tests.
- **Symptom:** at 100 Mbit/s, 15 of 15 attempts to append 11 MB timed out, with 90 view changes in 45 s.
- **Cause:** only complete frames counted as a sign of life, and the heartbeats waited behind the large Prepare.
- **Fix:** the bytes of an incomplete frame count too, for `NodeMonitor` and `SilenceDetector`. The test's script then had no
  view change.
- **Test:** `tests/process/producers/test_large_batch_on_slow_link.py`.
- **Cost:** none. A replica that sends no complete message for 20 failure timeouts (10 s) is still replaced, so a link must carry
  a batch to all backups in that time.
