# Bug 4207: a primary with a dead disk kept such a partition, and nothing reported it

- **Found by** an independent test. 1.5.0 failed over at the first Fetch.
- **Symptom:** After a file system had shut down, every Fetch failed for 60 s. No disk counted as failed.
- **Cause:** That of [4206](bug-4206-hung-disk-blocks-readers.md). The error of `open` failed only the one Fetch.
- **Fix and cost:** [read-failures.md](../design/read-failures.md). An I/O error of a read starts a test write. If writes still work, the primary hands over after 1 s of errors.
- **Tests:** `ReadFailure.OfADeadDiskFailsThatDisk`, `ReadFailure.OfADiskThatStillWritesMovesThePrimary`.
