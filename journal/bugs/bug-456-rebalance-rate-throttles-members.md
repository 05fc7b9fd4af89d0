# Bug 456: the rate of a rebalance throttles the catch-up of members

- **Found by** an independent test.
- **Symptom:** during a paused rebalance at 1 MiB/s, a backup of a partition that did not move returned 60 MB behind, and then the primary
  died. The partition took no append for 52 s.
- **Cause:** the rebalance's rate replaced `transfer_rate` in the one limiter of each shard, for every transfer and repair.
- **Fix:** the rate has a limiter of its own, which only a learner on a node without a member of its group uses. The same outage now takes
  0.2 s.
- **Test:** `tests/process/membership/test_rebalance_rate_throttles_members.py`.
- **Cost:** during a rebalance, a node can receive at the sum of both rates. The metadata does not say why a group moves, so a move that
  replaces a dead node still has the rebalance's rate. No majority waits for such a learner.
