# Bug 539: `cluster verify` is too slow in one simulator seed (open)

- **Found by** the simulator. Seed 7084335 is the only failure among seeds 7,000,000 to 7,199,999 on the code of 1.5.0.
- **Symptom:** each `cluster.verify` returns without an error after 4 to 7 s, but the simulator waits 3 s for it, and reports no progress.
- **Cause:** not traced.
- **Fix:** none was tried.
- **Test:** none but the seed.
