# Bug 447: a mirror without `--follow` never ends when its source dies

- **Found by** an independent test.
- **Symptom:** it still ran 60 s after the kill, with `--timeout=5s`.
- **Cause:** an empty read counted as success, and the timeout was checked only after a failed session.
- **Fix:** a copier fails after `--timeout` without a read. The ends to reach are now listed with `read_uncommitted`: an open transaction
  had hidden the records behind it, and the run exited with 0 without them.
- **Test:** `test_run_fails_when_remaining_records_do_not_arrive` in `tests/process/mirror/test_mirror_progress.py`.
- **Cost:** a transaction that stays open for `--timeout` fails the run.
