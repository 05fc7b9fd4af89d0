# Bug 451: a rebalance with moves to a dead node never ends

- **Found by** an independent test.
- **Symptom:** The rebalance still ran after `rereplication_delay`.
- **Cause:** A pending move was dropped only if its destination was being decommissioned.
- **Fix:** It is also dropped once that node has been down for `rereplication_delay`.
- **Test:** `RebalanceToLostNode.EndsAfterRereplicationDelay`.
- **Cost:** None known.
