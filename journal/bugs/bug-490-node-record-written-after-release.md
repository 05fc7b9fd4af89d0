# Bug 490: a predecessor overwrote the node record of its successor

- **Found by** the simulator, in seed 4030521 at `8071cba1`.
- **Symptom:** A disk failed during a takeover. The successor registered a new DiskId, and the next boot found the retired one and exited as restored.
- **Cause:** The release of the storage waited for the writes of the shards, but destroyed the store of the node record and the node files
  with a write in flight. From the log, that was the write which marked the failed disk as stale, and it ended after the successor's boot.
- **Fix:** The release stops that store, and waits for its jobs on each disk that has not failed.
- **Test:** `ReleaseStorage.WaitsForTheWriteOfANodeFile`.
- **Cost:** A takeover or stop waits for such a write. A predecessor of an earlier release does not.
