# Bug 227: ListGroups omits groups after a pause of their coordinator

- **Found by** the `mirror` tester.
- **Symptom:** The mirror exited with status 0 after 14 or 19 of 24 groups.
- **Cause:** A client asks each broker for the groups that it leads. The others answered before the view change, and the paused
  node after it.
- **Fix:** For 2 s after a pause in which it lost a coordinator partition, a node answers `COORDINATOR_LOAD_IN_PROGRESS`.
- **Test:** `tests/regressions/test_227_list_groups_during_failover.py`.
- **Cost:** None known.
- **What remains:** A handover between the answers of two running brokers still omits that partition's groups. The protocol has no
  way to relate the answers, and an error after each handover would make rolls visible.
