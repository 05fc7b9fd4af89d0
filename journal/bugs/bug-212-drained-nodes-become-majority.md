# Bug 212: two drained nodes become the majority of a partition

- **Found by** an independent test.
- **Symptom:** After a rebalance, stopping two drained nodes made 2 of 12 partitions unavailable.
- **Cause:** Only the grant of a permit considered other permits.
- **Fix:** A manual move, a rebalance and a repair each wait while `find_move_blocker` shows that the new targets have no majority
  without the permit holders. New partitions avoid several drained nodes, as they avoid down ones.
- **Test:** `MoveToDrainedNodes.GivesThemNoMajority`.
- **Cost:** Such a move, and so a rebalance or a decommission, waits until a permit has ended.

An independent test found three faults in the first fix: it could put a majority of five in one rack, it blocked the move of a sole replica
to a drained node, and it used all drained nodes once a whole rack was drained. Drained nodes are now left out one by one while the
diversity holds, and groups of one are exempt. The other files `tests/regressions/test_212_*.py` show these.
A repair whose first choice would give drained nodes a majority chooses again without them.
