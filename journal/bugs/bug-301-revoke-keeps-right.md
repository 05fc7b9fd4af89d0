# Bug 301: `user revoke` succeeds while the user keeps the right

- **Found by** an independent test.
- **Symptom:** after a revocation with status 0, the user still read the topic through a grant of `User:*` or on the cluster.
- **Cause:** the command checked only the user's own prefixes, of the same resource kind and right.
- **Fix:** it checks the grants of the user and of `User:*` with the node's own rules, `Grant::applies_to` and `Grant::implies_right`.
- **Test:** `tests/process/security/test_revoke_keeps_right.py`.
- **Cost:** one more request. DeleteAcls and the operation `user.revoke` still remove exactly what they name, without this check.
