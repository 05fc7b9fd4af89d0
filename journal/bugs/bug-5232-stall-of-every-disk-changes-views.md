# Bug 5232: a stall of every disk changed the view of each partition with a pending read

- **Found by** an independent test of the fix of [4206](bug-4206-hung-disk-blocks-readers.md). 1.6.0 does not have it.
- **Symptom:** A stall of all three disks for 1 s, during reads from files, moved 6 idle partitions from view 0 to view 3.
- **Cause:** A primary with a waiting read became unwilling to lead. An idle backup had made no write, so it looked eligible.
- **Fix:** While a write of the store waits too, that primary proposes a `kBarrier` entry instead. The protocol's own rule then hands over only to a member that has stored it.
- **Cost:** The handover from a hung disk starts after about 1 s instead of 0.75 s, and each such stall adds an entry.
- **Limit:** If every disk stalls its reads for 5 s while it completes writes, the primary still moves.
- **Test:** `ReadFailure.OfEveryDiskChangesNoView`.
