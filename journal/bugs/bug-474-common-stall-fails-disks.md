# Bug 474: after a stall of all disks, a node failed each disk that resumed later than another

- **Found by** an independent test.
- **Symptom:** a gap of 200 ms after a stall of 35 s failed one disk of every node, and partitions were unavailable until restarts.
- **Cause:** the common stall counted toward `disk_failure_timeout`. It only postponed the check.
- **Fix:** only the ticks in which a disk works count.
- **Test:** `tests/process/disks/test_common_stall_fails_disks.py`.
- **Cost:** a disk that stays hung after a common stall fails up to `disk_failure_timeout` later.

## Idle disks

- **Found by** an independent test, in a test of that fix.
- **Symptom:** a stall of all disks for 40 s still failed disks on every node, if one shard had no write on one disk.
- **Cause:** each shard counted a disk on which it had no pending write as working.
- **Fix:** once a second while one of its writes stalls, a shard rewrites its own record on each disk without a pending write.
  Such a disk stops counting as working 1 s later if it also stalls.
- **Test:** `test_idle_disk_does_not_count_as_working`.
- **Cost:** one record write per second, shard and idle disk during a stall. The first 2 s of a common stall can still count.
