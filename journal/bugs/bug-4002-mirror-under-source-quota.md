# Bugs 4002 and 4202: a mirror copied nothing under a quota, on a slow link or from tiered storage

- **Found by** an independent test, and by reading Kafka 3.6.
- **Symptom:** With a backlog in several partitions and about 1 MiB/s, each session timed out and discarded what it had read.
- **Cause:** The verification waited behind the readers' prefetch or its throttle, and had a fixed timeout of 5 s. On a slow link, librdkafka also dropped responses of 8 MiB
  after 15 s. Kafka 3.6 and 3.7 cancel a read from tiered storage after `fetch.wait.max.ms`, which was 1 or 50 ms.
- **Fix:** A verification waits for up to `--timeout` while a client that sends no fetch still gets answers, so a source that is down is noticed as before. A reader whose
  known records do not arrive reopens with a wait of 1 s, and then with 10 s, fetches of 1 MiB and `--timeout`. It returns to its defaults once it has caught up. A throttle
  that the source announces is no stall.
- **Not built:** Pausing the readers, because librdkafka then discards what it has prefetched. A long wait for all fetches, because each verification of a partition's
  last record would wait for it.
- **Cost:** one more librdkafka handle for each thread.
- **Test:** `tests/process/mirror/test_mirror_slow_source.py`. Tiered storage is a mock; Kafka 3.6 was not run.

One run each, of 60 MB in 8 partitions, for which the limit allows about 60 s:

| Limit | 1.5.0 | Now, unoptimized |
|---|---|---|
| A quota of 1 MiB/s | No record; failed after 64 s | 88 s |
| A proxy that passes 1 MB/s | 45% when stopped after 170 s | 108 s |
