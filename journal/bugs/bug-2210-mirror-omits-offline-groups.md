# Bug 2210: the mirror omitted the groups of a Kafka coordinator partition without a leader

- **Found by** an independent test of 1.6.0.
- **Symptom:** With one of two brokers stopped, 4 of 8 groups were copied, with status 0.
- **Cause:** A Kafka broker lists only the groups of the partitions that it leads, and reports no error for the others.
- **Fix:** `GroupCoordinators` reads the leaders of `__consumer_offsets` before and after a listing. A user who may not describe that topic, as the manual's rights allow, looks up 256 group IDs with consecutive hash codes instead.
  A run retries until `--timeout` and fails; a following mirror prints a notice and copies the listed groups.
- **Cost:** Two Metadata requests for each listing, or 512 pipelined FindCoordinator requests. Those make Kafka create `__consumer_offsets` if it is absent.
- **Test:** `test_coordinator_partition_without_leader_is_reported`. The reported case, with Kafka 4.4.0, exits with 1. No run had a Kafka authorizer.
