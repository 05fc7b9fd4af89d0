# Bug 4232: `recover-metadata` never succeeds on a rolled-back node

- **Found by** an independent test: after a revert and a rollback to 1.5.0, the control nodes were restored from a backup at format 8. The status named node 4, where the command retried until
  its timeout with "no control node is the primary". Starting that node on the newer release is the remedy.
- **Cause:** The control primary refuses the calls of a node that cannot read its format with `kUnavailable`, and `offer_metadata` discards such replies.
- **Fix:** Such a recovery is refused with `kFailedPrecondition` and the remedy, which an unchanged 1.5.0 prints.
- **What failed:** Admitting the recovery. The merge ran, but frames of format 8 closed the caller's connections, so the command failed and its list of changes was lost.
- **Test:** `test_recovery_from_a_rolled_back_node_names_the_remedy`, which also follows the remedy.
