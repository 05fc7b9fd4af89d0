# Bug 457: after a view change, a replica never leaves its full disk

- **Found by** an independent test.
- **Symptom:** a backup missed appends on a full disk, and then its node or the primary restarted. It stayed in the view change for all of
  60 s, although the node's other disk had 372 MiB available.
- **Cause:** only a replica that had adopted the current view could move. That took a state transfer, and the transfer needed the space that
  only the move could give.
- **Fix:** on a full disk, a replica in a view change moves too, with its vote and the log of its last view, as a restart would find them.
  The other conditions stay: it is fresh and undamaged, and its log in memory has the head that its durable record names.
- **Second case:** the test failed once under load, because the balancer chose no replica without applied records. It now does.
- **Third case:** a replica that knew of no commit had no checkpoint, and a move needed one. It now moves with its log alone.
- **Test:** `tests/process/disks/test_replica_stays_on_full_disk.py`.
- **Cost:** none in format or speed. The replica does not vote while its last files are copied.
