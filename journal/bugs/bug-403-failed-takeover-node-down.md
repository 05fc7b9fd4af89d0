# Bug 403: a `node upgrade` that fails because of node.toml leaves the node down

- **Found by** an independent test.
- **Symptom:** With `admin_listen_address` set to a port in use, "the previous binary failed too".
- **Cause:** The return to the previous binary read the edited file.
- **Fix:** The predecessor passes that process the text with which it booted itself.
- **Test:** `tests/process/upgrades/test_failed_takeover_node_down.py`.
- **Cost:** None known.

An independent test found that the first fix left the node down if the previous `node.toml` named a certificate that had moved. The present
file is now tried next (`tests/process/upgrades/test_previous_config_is_unusable.py`).
