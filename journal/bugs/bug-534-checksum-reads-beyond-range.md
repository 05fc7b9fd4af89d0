# Bug 534: the checksum of a short range read up to 1 MiB

- **Found by** the simulator: seed 2059287 at `356e3235` exceeded its limit of 60 s of CPU time, and passed after 63 s without the limit.
- **Cause:** A scrubber asks a peer for the checksum of each chunk, here 512 bytes. The peer read and expanded 1 MiB from the start of the range,
  which were thousands of small blocks.
- **Fix:** A verification ends with its range. With only that change the seed takes another path, and appends 10,262 records in 1.6 s.
- **Test:** `CompressedSegment.VerificationEndsWithItsRange`.
- **Cost:** Such a read no longer finds damage beyond its range. The replica's own scrubber does.
