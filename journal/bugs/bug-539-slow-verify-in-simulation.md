# Bug 539: `cluster verify` is too slow in one simulator seed

- **Found by** the simulator. Seed 7084335 is the only failure among seeds 7,000,000 to 7,199,999 on the code of 1.5.0.
- **Symptom:** each `cluster.verify` returns without an error after 4 to 7 s, but the simulator waits 3 s for it, and reports no progress.
- **Cause:** The simulator discarded the result of a call that outlasted its 3 s, and started another. Seed 91020096 fails in the same way: its first call returns
  `is_consistent: true` for 5,742 records after 4.2 s. The simulator's segments can be as small as 4 KiB, and a disk operation can take 10 ms; that probably explains the duration.
- **Fix:** In the simulator only. It accepts the result of an earlier call, within the unchanged limit for progress. Both seeds then pass on the code of 1.5.0.
