# Bug 322: a grant of `write` on groups is hidden from the ACL requests

- **Found by** an independent test.
- **Symptom:** After a DeleteAcls for all of a user's ACLs, DescribeAcls was empty, but the user still described every group.
- **Cause:** Kafka has no WRITE on groups, so the grant had no ACL. It still implies `describe`.
- **Fix:** It is listed and deleted as DESCRIBE.
- **Test:** `tests/process/security/test_hidden_grant_on_groups.py`.
- **Cost:** None.
