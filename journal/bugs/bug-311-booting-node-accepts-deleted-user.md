# Bug 311: a booting node serves a user that was deleted while it was down

- **Found by** an independent test.
- **Symptom:** In 12 of 16 boots, the deleted user logged in, appended and read.
- **Cause:** Only Metadata requests waited for the control group after a boot. The metadata also counted as current before a
  change of users was published.
- **Fix:** With access control, a connection dispatches no request while its node expects newer metadata
  (`Connection::check_access_metadata`). That time starts when the node accepts clients, and ends when the topics and users are
  published.
- **Test:** `tests/process/security/test_booting_node_accepts_deleted_user.py`.
- **Cost:** Without a control quorum, clients with access control wait for 1 s after a boot.
