# Bug 4940: a rebuild ran at the rate of a rebalance

- **Cause:** Every learner used the rebalance's limiter. The control primary lifted the limit only for a rebalance that had stopped.
- **Fix:** A learner uses `transfer_rate` while its move replaces a member whose node is down or is being decommissioned. Its node decides that for each chunk, from the metadata and the list of down nodes, so no schema changes.
- **Cost:** A rebalance's move off a node also runs at `transfer_rate` while that node is down.
- **Rejected:** Lifting the limit for all learners, which frees the whole rebalance and loses its rate at a control failover.
- **Tests:** `test_rebuild_ignores_the_rate_of_a_running_command`, `test_only_a_decommission_ignores_the_rate_of_a_running_command`.
