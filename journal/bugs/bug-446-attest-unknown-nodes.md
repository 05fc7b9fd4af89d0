# Bug 446: `node.attest_disk` with many IDs blocks the node

- **Found by** an independent test.
- **Symptom:** 100,000 unregistered IDs stopped the node for over 60 s.
- **Cause:** each unreachable node costs one pass over all pending calls.
- **Fix:** more than 2,000 IDs are refused before any call.
- **Test:** `tests/process/restore/test_attest_unknown_nodes.py`.
- **Cost:** a larger list needs several requests.
