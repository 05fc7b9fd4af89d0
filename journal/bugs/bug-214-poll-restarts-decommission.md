# Bug 214: `undrain` succeeds, but the decommission completes

- **Found by** an independent test.
- **Symptom:** A node was removed after `rack undrain` had called it active.
- **Cause:** The waiting command polled by repeating its operation, which started it again.
- **Fix:** A decommission, drain, move, promotion, demotion, finalize or revert reports `has_started`. The command then passes
  `is_poll`, with which the operation fails instead of starting again. It omits the argument for a node of an older release.
- **Second fix:** A poll of `rack drain` drained a node again after its own `node undrain`, because the others were still draining.
  The response now has `started_node_ids`, the poll passes them back, and it fails if one of them is no longer draining
  (`tests/process/membership/test_undrain_during_rack_drain.py`). A restart of such a node during the command ends it too.
- **Test:** `tests/process/membership/test_undrain_during_decommission.py`; `EndedProcess.*` covers each such operation.
- **Cost:** None known.
- **What remains:** A program that polls without `is_poll` starts the operation again. No fix is possible: its poll has the same
  bytes as a new request after the undrain, which must start the operation.
