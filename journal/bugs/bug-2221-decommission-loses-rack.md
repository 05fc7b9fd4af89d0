# Bug 2221: an unforced decommission puts every group's majority into one rack

- **Found by** an independent test.
- **Symptom:** a rack's last running node was decommissioned while its other node had been dead for long. All 7 groups went from three racks to two.
- **Cause:** the planner waited for a down node of a better rack only until its `rereplication_delay` had expired.
- **Fix:** a move that is not urgent and would lose rack diversity also waits for such a node. `--force`, or decommissioning the dead node, ends the wait.
- **Test:** `FailurePlacement.DecommissionAwaitsALostNodeOfItsRack`.
