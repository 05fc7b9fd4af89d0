# Bug 126: after a failed sync, boot trusted the page cache

**Found by** an independent test. A write of a compaction failed, the node restarted and became healthy, and a later power
loss cost it 7 to 15 checkpoints.

**Cause.** Linux keeps the pages of a failed writeback, and marks them clean. Boot read the moved parts from them, and
deleted the file with the originals.

**Fix.** Boot reads the checkpoint log, checkpoint files and node files with `O_DIRECT`, as it already did the WAL and the
tables.

**Test.** `CheckpointLogTest.BootIgnoresTheCachedPagesOfAFailedSync`. The simulated disk now has such pages.

**Cost.** A restart on a machine that stayed up reads those files from the device. Not measured.
