# Bug 477: a failed upgrade from 1.4.0 leaves the node down

- **Found by** an independent test.
- **Symptom:** three nodes of five paused during a takeover, under large batches. The successor did not catch up, 1.4.0 refused
  the directory, and the node had no process.
- **Cause:** the successor had written an overflow file ([421](bug-421-wal-deadlock.md)) and its
  [marker](bug-454-older-release-ignores-overflow.md) while the predecessor could still return to its own binary.
- **Fix:** the successor of a release before 1.5.0 moves no entries until it has reported `CaughtUp`, or the predecessor has ended.
  Reporting that step early was rejected: a successor that crashes first would still leave the file.
- **Test:** `tests/process/damage/test_fallback_after_overflow.py`.
- **Cost:** during that takeover, for at most `--catch-up-timeout`, a stalled group can block the node's WAL as it does in 1.4.0.
