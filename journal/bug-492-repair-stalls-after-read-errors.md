# Bug 492: a repair does not finish after read errors (open)

- **Found by** the simulator, in one of 200,000 seeds: 6094478 at `a61dc20e`.
- **Symptom:** A primary with a damaged segment logs `repair_waiting` during an outage of its disk's reads. It is still damaged 85 s later, although both backups are
  intact. Since [bug 164](bug-164-health-ignores-damage.md) that keeps the cluster from being healthy.
- **Cause:** Not traced.
- **Fix:** None was attempted.
- **Test:** None but the seed.
