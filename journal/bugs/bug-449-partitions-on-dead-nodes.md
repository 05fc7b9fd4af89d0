# Bug 449: new partitions go to dead nodes after a control failover

- **Found by** an independent test.
- **Symptom:** A topic that was created within 2 s of a control handover had 4 of 12 partitions without a primary.
- **Cause:** Placement took a node that had not reported to the new primary for a running one.
- **Fix:** Automatic placement waits until each node is known to be up or down.
- **Test:** `tests/regressions/test_449_*.py`.
- **Cost:** Beside a dead node, a creation just after a control failover waits up to 2 s.
