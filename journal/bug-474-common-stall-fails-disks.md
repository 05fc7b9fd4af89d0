# Bug 474: after a stall of all disks, a node failed each disk that resumed later than another

- **Found by** the `endurance` tester.
- **Symptom:** a gap of 200 ms after a stall of 35 s failed one disk of every node, and partitions were unavailable until restarts.
- **Cause:** the common stall counted toward `disk_failure_timeout`. It only postponed the check.
- **Fix:** only the ticks in which a disk works count.
- **Test:** `tests/regressions/test_474_common_stall_fails_disks.py`.
- **Cost:** a disk that stays hung after a common stall fails up to `disk_failure_timeout` later. A disk without a pending write
  still counts as working.
