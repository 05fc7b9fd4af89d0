# Bug 516: A roll rebalances a group whose static leader is rejoining

- **Found by** an independent test.
- **Symptom:** 10 and 11 rebalances in 6 upgrades, while static leaders rejoined in a loop.
- **Cause:** After a takeover or failover, the node repeats the join with the same new member ID. The coordinator took that for a
  known leader's request for a rebalance.
- **Fix:** A static member's join without a member ID gets the response of a replacement, also if its new ID is already registered.
- **Test:** `tests/process/consumers/test_static_leader_rejoin_during_roll.py`. The test's load had no rebalance in 12,361 joins.
- **Cost:** None.
