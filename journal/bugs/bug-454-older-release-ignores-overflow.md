# Bug 454: older releases boot a directory with overflow files and ignore them

- **Found by** an independent test, in a campaign with mixed releases and power losses.
- **Symptom:** all machines rebooted, and one was started by hand on 1.4.0 while it had an overflow file. It had holes in six logs, and
  three partitions stayed unavailable until it ran 1.5.0 again.
- **Cause:** the fix of [421](bug-421-wal-deadlock.md) added a stored form at every format, and only `node upgrade` checked for it.
- **Fix:** a marker precedes a shard's first overflow file and outlives its last. It is a node file of version 7, so the boot, the preflight
  and `storage check` of older releases refuse it, and quote its name. This build ignores its content. The first version made `node upgrade`
  fail at the older release's preflight instead of waiting, which the test of 422 found. It now repeats the preflight until its timeout.
- **Test:** `tests/process/damage/test_rollback_with_overflow_files.py`. Since 1.6.0 it checks only that the marker is written, and that 1.5.0 reads the files.
- **Cost:** two more syncs for each overflow file. A rollback by hand is refused until 1.5.0 has run and deleted the files. The older
  release's message advises `upgrade revert`, which does not help.
