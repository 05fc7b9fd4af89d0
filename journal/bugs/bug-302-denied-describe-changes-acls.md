# Bug 302: a denial of `describe` does not stop changes of ACLs

- **Found by** an independent test.
- **Symptom:** CreateAcls succeeded after `user grant --deny describe --resource cluster`.
- **Cause:** the check looked for the grant, and not for a denial.
- **Fix:** it also evaluates the right.
- **Test:** `tests/process/security/test_denied_describe_changes_acls.py`.
- **Cost:** none.
