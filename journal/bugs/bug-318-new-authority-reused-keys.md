# Bug 318: a new CA could reuse the keys of the old one

- **Found by** an independent test.
- **Symptom:** After `ca.crt` was renamed, `cert ca` succeeded, and every old certificate verified against the new CA.
- **Cause:** `cert ca` checked only for `ca.crt`, and every command reuses an existing key.
- **Fix:** `cert ca` refuses a directory that has the key of a CA, node, admin or monitor.
- **Test:** `tests/process/security/test_new_authority_reuses_keys.py`.
- **Cost:** A new CA needs a directory without those keys.
