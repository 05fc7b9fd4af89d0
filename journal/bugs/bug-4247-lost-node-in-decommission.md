# Bug 4247: `confirm-loss` did not rebuild a dead node that was being decommissioned

- **Found by** an independent test of the fix of 2221. No release has it.
- **Cause:** a decommission waited for a lost node of its rack, even if the departing node was down too. Its partitions kept two replicas.
- **Fix:** a move that replaces a down node does not wait for a lost one.
- **Test:** `FailurePlacement.DecommissionOfADownNodeAwaitsNoLostNode`.
