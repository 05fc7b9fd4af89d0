# Bug 450: a partition of one replica holds a restart permit forever

- **Found by** an independent test.
- **Symptom:** After a drain and a disk replacement, no other node could drain.
- **Cause:** The end of a permit waited for groups of one member, which its grant exempts.
- **Fix:** The end exempts them too.
- **Test:** `tests/regressions/test_450_*.py`.
- **Cost:** None known.
