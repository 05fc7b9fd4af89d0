# Bug 125: read errors at boot deleted an intact checkpoint log

**Found by** an independent test. After 50 ms of read errors on each of three nodes, no group ever had a primary again.

**Cause.** An unreadable file was read as zeros, so it had no part in use, and `delete_unused_files` removed it. The
scrubber and the compaction made the same mistake at run time: a part that they could not read left its file at once.

**Fix.** A transient error now [fails the boot](bug-122-read-error-erases-wal.md). A file with a confirmed bad block stays
for the life of the process if the boot missed any checkpoint or run. A part that the scrubber or a compaction cannot read
keeps its file until a newer checkpoint releases it.

The fix missed [carried records](bug-150-unreadable-run-given-up.md).

**Tests.** `tests/process/damage/test_read_error_deletes_checkpoints.py`, `CheckpointLogTest.ScrubDeletesNoFileThatItCannotRead`.

**Cost.** Such files use their space longer.
