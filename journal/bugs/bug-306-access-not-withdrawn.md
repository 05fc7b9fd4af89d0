# Bug 306: a replaced password or certificate stays valid

- **Found by** a review of the documented limits.
- **Symptom:** After a Kafka tool had replaced one SCRAM credential with success, the old password worked with the other mechanism.
- **Cause:** `vrlog user set` stores one password for both mechanisms, which the user of that tool never asked for.
- **What Kafka does:** The credentials are independent, and `ScramControlManager` refuses two changes of one user in a request. So the node can
  neither demand both at once nor fail whenever another credential exists. Deleting the other would disconnect its clients unasked.
- **Fix:** As `user revoke` does ([301](bug-301-revoke-keeps-right.md)), the replacement takes effect and fails with a message that names what remains.
  It does so if both stored credentials have the parameters of `user set` and the new one does not. A stored flag would be exact, but would miss every existing user.
- **Test:** `tests/process/security/test_access_not_withdrawn.py`.
- **Cost:** A script that replaces both credentials of such a user gets one error.
- **Open:** The node never sees a password, so it cannot tell that two credentials from a Kafka tool share one, and reports nothing to a
  tool with the parameters of `user set`. Revoking one certificate needs a revocation list, which is a new feature; the test has an expected failure.
