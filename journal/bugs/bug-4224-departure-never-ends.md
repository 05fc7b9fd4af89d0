# Bug 4224: a dense shard never deleted its departed replicas

- **Found by:** two independent tests.
- **Symptom:** Above 2,500 active replicas a shard, a decommission never ended, and a lower replica count freed no space.
- **Cause:** A gap of `failure_timeout` between the primary's heartbeats restarted the departure. The scheduler visits such groups only once a second, or
  less often if ticks are skipped, and a departed replica keeps its group active.
- **Fix:** A gap inside one view counts as one failure timeout of service. The departure restarts only if the view has changed, or the primary has reported that it does not serve.
  It still needs at least seven heartbeats and six failure timeouts, which was also the least that the old rule accepted.
- **Rejected:** Tolerating the scheduler's nominal interval of 1 s. An overloaded shard skips ticks, so no interval is an upper bound.
- **Test:** `DepartureTest.CountsEachGapInOneViewAsOneTimeout`. `RestartsAfterAGapInTheHeartbeats` asserted the old rule, and became one test for each remaining reason to restart.
- **Cost:** None.
