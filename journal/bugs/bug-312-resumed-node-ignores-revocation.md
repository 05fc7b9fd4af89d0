# Bug 312: a node that has just resumed deletes a topic for a deleted user

- **Found by** an independent test.
- **Symptom:** After a pause of 3 s, DeleteTopics of a user who had been deleted meanwhile succeeded.
- **Cause:** Most handlers went on with old rights when the metadata could not be confirmed, and CreateTopics, AlterClientQuotas
  and DeleteGroups did not try.
- **Fix:** After a pause that has outlasted its confirmation, a node holds requests as after a boot ([bug
  311](bug-311-booting-node-accepts-deleted-user.md)). With access control, each request that needs `administer` or `create` waits
  for current metadata, and gets a retriable error without it (`Call::is_right_unconfirmed`).
- **Test:** `tests/process/security/test_resumed_node_ignores_revocation.py`.
- **Cost:** With access control, DeleteRecords, DeleteGroups and OffsetDelete need a control quorum. Admin requests wait for it
  for 4 s instead of 1 s.
