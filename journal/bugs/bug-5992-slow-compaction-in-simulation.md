# Bug 5992: a compaction outlasts the simulator's timeout

- **Found by** the simulator, in seed 5018223: `no progress: group=16-0 is not compacted`.
- **Cause:** the checker allowed 90 s for a log of any length. This one has 5,209 records, and the seed's range files hold 1 KiB (the default is 32 MiB).
  Each file is synced and committed in turn. The first pass removes records steadily and takes 104 s, and the pass for the tombstones takes 53 s.
  Neither fails or restarts, and the seed then passes every check.
- **Fix:** in the simulator only. A log of more than 1,800 records gets 50 ms for each, and still fails after 90 s without a removal. No schedule changes.
