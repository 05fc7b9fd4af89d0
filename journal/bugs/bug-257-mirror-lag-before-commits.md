# Bug 257: a following mirror reports `lag: 0` before it has copied any commit

- **Found by** a reading of the code, and reproduced by the test.
- **Symptom:** beside a paused node of the source, the mirror reported `lag: 0` and no `problem`, and the target had no committed offset.
- **Cause:** a session cleared `problem` when its copiers started. By reading, a diverged topic also left the lag before its `problem` was set.
- **Fix:** only a completed copy of the settings and commits clears `problem`, and abandoning a topic sets it at once.
- **Test:** `tests/process/mirror/test_mirror_lag_before_comparison.py`.
- **Cost:** the first lag appears one comparison later.
