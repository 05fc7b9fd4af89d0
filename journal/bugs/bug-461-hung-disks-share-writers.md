# Bug 461: several hung disks stop the working disks of their node

- **Found by** an independent test.
- **Symptom:** with 14 of 16 disks hung, or 4 of 6 with `wal_write_method = "threads"`, no replica of the node took appends, and no disk was declared failed.
- **Cause:** a shard's disks shared 16 slots of io_uring and 8 writer threads. A disk fails only while another one works.
- **Fix:** each disk has its own writer threads, which also take a write that finds no slot. The ring may use as many kernel workers as it has slots.
- **Test:** `tests/process/disks/test_hung_disks_share_writers.py`.
- **Cost:** one more idle thread for each disk and shard, on a node with several disks.
- **Settings of the test:** `disk_failure_timeout` is 10 s. At 5 s the one working disk of a loaded machine was sometimes that slow, and rightly failed.
