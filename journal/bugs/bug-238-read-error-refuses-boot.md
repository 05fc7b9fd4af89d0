# Bug 238: read errors gave the advice to empty an intact disk

**Found by** an independent test. 100 ms of read errors gave exit status 78, which systemd does not restart, and "all four
copies of the node record are missing or damaged".

**Cause.** The [same zeros](bug-122-read-error-erases-wal.md).

**Fix.** `RecordTable::read_slots` returns the read error if a slot has no pair and its unreadable copies could complete
one. That covers the shards' tables too, where a lost slot 0 formats the WAL. Two more callers hid an error: an unreadable
directory was a refusal, and an unreadable node record selected the default `shard_count`, which starts a resharding.

**Second fix.** Simulator seed 5030554 at `e9106e34` gave the same advice with three damaged copies and a temporary error of the fourth, from which a node can boot.
The refusal now needs retries that confirm a bad block.

**Test.** `tests/process/damage/test_read_error_refuses_boot.py`; `DataDirectoryTest.ReportsTheReadErrorOfTheLastCopyOfTheNodeRecord`.

**Cost.** A slot with one bad block and two damaged copies fails each boot, where 1.4.0 refilled its replica.
