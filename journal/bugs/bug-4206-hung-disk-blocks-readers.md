# Bug 4206: a primary with a hung disk kept a partition that had only readers

- **Found by** an independent test. 1.5.0 failed over after 0.5 s.
- **Symptom:** No Fetch of stored records was answered for 90 s, through any node, although both backups were intact.
- **Cause:** A replica judged its disk only by its own writes. A Fetch no longer writes a `kBarrier` entry, and a read from a file had no timeout.
- **Fix and cost:** [read-failures.md](../design/read-failures.md). The primary hands over 750 ms after the read began, or after 500 ms if a write is stalled already.
- **Tests:** `ReadFailure.OfAHungDiskMovesThePrimary`. `ReadFailure.OfABrieflySlowDiskChangesNothing` shows that a slow read changes no view and writes no entry.
