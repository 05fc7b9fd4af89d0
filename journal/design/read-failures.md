# A disk that cannot serve reads

**Problem.** Since 1.6.0 a read writes no log entry, and every detection of a failed disk rested on writes. A primary without appends kept a hung or dead disk
([4206](../bugs/bug-4206-hung-disk-blocks-readers.md), [4207](../bugs/bug-4207-dead-disk-blocks-readers.md)).

**Decision.** `ReadMonitor` sees every read of segments and range files on one shard and volume, including the scrubber's. Each tick acts on it.

| Observation | Action |
|---|---|
| An I/O error, a read older than 250 ms, or a running state transfer or repair ([4240](../bugs/bug-4240-disk-hangs-during-transfers.md)) | A write of the shard's record, at most one a second. A dead or hung disk then fails as usual. |
| A write older than 250 ms | Each idle primary with a read older than 500 ms proposes a `kBarrier` entry, and the protocol detects whose disks are stalled ([5232](../bugs/bug-5232-stall-of-every-disk-changes-views.md)). |
| Otherwise, a read that is stalled for 5 s | Each replica with a read older than 500 ms is unwilling to lead. |
| I/O errors of one replica that span 1 s | It is unwilling to lead until 30 s after the last one. |

| Option | Verdict |
|---|---|
| A `kBarrier` entry whenever a read waits, and nothing else | It writes to the log of a disk that is merely slow, and misses a disk that still writes. |
| Hand over every primary of a store with an old write | One pause of 500 ms would move thousands of idle primaries. They move at their first read from a file. |
| A timeout for each read | In a replay of many partitions, reads wait for a worker thread for many seconds. A read counts as stalled only if none has completed for 5 s, or one that is 5 s younger has. |
| Hand over at any damage | With a range that is damaged on all members, the primary would rotate for as long as a consumer retries. Only I/O errors count. |
| Fail a disk whose reads stall while it writes | Not done. Its replicas still count toward their majorities, and a refill would add load to a node that may only be overloaded. |

**Cost.** A read from a file takes one more closure and two list operations. Reads from memory and appends take nothing. It was not measured.
