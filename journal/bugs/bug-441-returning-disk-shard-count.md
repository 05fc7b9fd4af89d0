# Bug 441: an intact disk that missed a change of shard_count counted as failed

- **Found by** an independent test, which also traced the simulator's seeds 7069860 and 7066341 (bug 412) to it.
- **Symptom:** A disk was absent while `shard_count` went from 1 to 4, and returned without space for four WALs. Its partitions with one replica stayed unavailable.
- **Cause:** The boot fell back only to the count of the first disk. If that one already had the new count, the other disk was dropped.
- **Fix:** The boot tries each count that a disk has stored, with all disks, and reports the problem `setting`. It drops a disk only if no count suits all.
  The simulator uses the same list.
- **Test:** `tests/process/disks/test_returning_disk_shard_count.py`. The two seeds no longer reached this state even before the fix.
- **Cost:** The other disks change their count back. While the setting stays, each boot makes one failed attempt.
