# Bug 4002: a mirror with a backlog copies nothing under a source quota or on a slow link (open)

- **Found by** the `clients` tester.
- **Symptom:** With 60 MB of backlog in several partitions and a consumer quota of 1 MiB/s or less, the mirror copied no record in 40 to 70 s, and its `problem`
  alternated between null and a timeout. A link of 8 Mbit/s with batches of 1 MB stalled it too. It progressed at 5 MiB/s, and with `--threads=1` at 10 to 20% of the quota.
- **Cause:** By reading: each reader prefetches up to 64 MiB and uses the whole rate. The requests of `verify_chunks` wait behind that prefetch or its throttle, and
  exceed the fixed `kSourceTimeoutMs` of 5 s. The timeout ends the session and discards what was read, and the next session does the same.
- **No fix was tried.** The verifier could use `--timeout` and keep its chunks while it retries, and the readers could pause during a verification.
- **Test:** `tests/process/mirror/test_mirror_under_source_quota.py`, an expected failure, for the quota.
