# Bug 488: consumers stall while a new primary cannot reach the control primary

- **Found by** an independent test. Release 1.4.0 did not have it.
- **Symptom:** After a failover to a node whose link to the control primary was down, 6 of 8 librdkafka 2.13.2 consumers read nothing for 45 s,
  until the link returned. Appends succeeded.
- **Cause:** Since [bug 160](bug-160-fetch-after-two-primary-changes.md), a Fetch with a stale epoch is fenced. Metadata took the epoch from the
  control group, to which that primary could not report, and a node asked the replicas only without a session of its own.
- **Fix:** A node that fences a Fetch with an epoch that its leader table lacks asks the replicas. Its Metadata then has the epoch. In one run of the
  test's script with librdkafka 2.16.0, all 8 consumers continued after about 1 s. Java was not run.
- **Rejected by reasoning:** Serving the stale Fetch, or reporting no epoch, would reopen [bug 147](bug-147-fetch-with-stale-epoch.md).
- **Test:** `tests/process/consumers/test_fenced_consumer_without_report.py`. Without the fix it failed in 6 of 8 runs.
- **Cost:** An ordinary change of primary can cause lookups too, within the existing limit of 200 a second for each node. Nodes that
  fence no Fetch keep the old epoch, so a client continues only once it asks the node from which it fetches.
