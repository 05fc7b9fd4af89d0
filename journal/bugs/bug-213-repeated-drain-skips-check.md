# Bug 213: a repeated `node drain` says "safe to restart" without a check

- **Found by** an independent test.
- **Symptom:** Node 2 was drained and node 3 crashed. A second drain exited with 0, and the stop cost the groups their majority.
- **Cause:** The groups were checked only when the permit was granted.
- **Fix:** Each poll of a drain or of a held permit runs `find_restart_blocker`.
- **Test:** `tests/process/membership/test_repeated_drain.py`.
- **Cost:** None known.
