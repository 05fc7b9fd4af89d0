# Bug 4911: empty seeds founded a second cluster beside running members

- **Cause:** `cluster init` asked only the seeds and the control nodes. An empty node ignores members that connect to it, because it may have the address of a dead node of another cluster.
- **Fix:** It now also asks the last such member, and only `--force` overrides the answer. The member may not have connected yet, so the chart's Job asks pods 4 to 6 first.
- **Tests:** `Init.IsRefusedOnEmptySeedsWhileAMemberRuns`, `test_init_beside_running_member.py`.
