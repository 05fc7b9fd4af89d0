# Bug 403: a `node upgrade` that fails because of node.toml leaves the node down

- **Found by** the `upgrade` tester.
- **Symptom:** With `admin_listen_address` set to a port in use, "the previous binary failed too".
- **Cause:** The return to the previous binary read the edited file.
- **Fix:** The predecessor passes that process the text with which it booted itself.
- **Test:** `tests/regressions/test_403_failed_takeover_node_down.py`.
- **Cost:** None known.
