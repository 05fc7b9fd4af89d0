# Bug 5214: empty Helm values rendered a broken StatefulSet

- **Found by** an independent test: `tls.secretName:` gave HTTPS probes for a plaintext port, `drainTimeoutSeconds:` a hook with `--timeout=0s`, and `rack:` racks that are machines.
- **Cause:** Helm deletes a key without a value before it validates, and the schema required none. One template compared the secret's name with an empty string.
- **Fix:** The schema requires each key that has no meaning when it is absent, and the template uses `empty`.
- **Test:** `test_key_without_a_value_is_refused`, `test_secret_name_without_a_value_means_no_tls`.
