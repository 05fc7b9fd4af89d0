# Bug 4951: no hole is punched while the partition's segment writes find no space

- **Found by** an independent test of the fix of [bug 4920](bug-4920-trim-needs-space.md).
- **Symptom:** a lower `retention.bytes` freed nothing if some records stayed in the first segment, so appends stayed refused.
- **Cause:** a trim starts when a checkpoint with the new start is durable. That checkpoint waits for a sync of the segments, and so for the write that needs the space.
- **Fix:** after each write that finds no space, the trimmer punches the hole below the applied start, as retention already deleted whole segments in that state.
  It skips a start that only an expiry marker vouches for, because a boot can lower that one.
- **Cost:** the durable checkpoint can start inside the hole. A boot from it can report that range as damage until it has applied the expiry again. Only expired records are affected.
- **The hole counted as used,** in two places. `stored_bytes`, from which moves are planned, included it for records that compress; it is now subtracted. A move between
  a node's disks wrote it as zeros, and so needed more space than its check had assumed; it now skips chunks of zeros. It does not use `SEEK_DATA`, whose wrong answer would lose records.
- **Tests:** `PausedSegmentWriter.*`, `SegmentWithHole.*` and `test_retention_with_paused_writer.py`.
