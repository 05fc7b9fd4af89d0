# Bug 4215: a job with a new ID for each checkpoint stops all new transactional producers

Open.

- **Found by** an independent test: with four coordinator partitions, InitProducerId got `POLICY_VIOLATION` from ID 399,505 on, although all IDs were idle. By calculation, a Flink sink with 100 subtasks and
  a checkpoint every 10 s gets there in 11 hours. Flink was not run.
- **Cause:** A coordinator partition keeps 100,000 IDs, each for 7 days, and each change of primary starts the current hour again.
- **Proposed fix:** When the table fills, expire the longest-idle IDs early, but keep each for the longest transaction timeout, because Flink repeats its commits on recovery. Export the count.
- **Test:** `Transactions.IdleIdsBlockNoNewProducer`.
