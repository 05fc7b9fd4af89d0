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
- **Limit:** The node never sees a password, so it cannot tell that two credentials from a Kafka tool share one, and reports nothing to a
  tool with the parameters of `user set`. Kafka behaves alike.

## Revoking a certificate

| Option | Result |
|---|---|
| An X.509 CRL in the CA file | Rejected on paper. Existing CAs lack the key usage `cRLSign`. OpenSSL demands an unexpired CRL for every CA of the file, so a rotation or an expiry would stop the cluster. A CRL names serial numbers, and a renewal keeps the key, so the earlier certificates of a leaked key would stay valid. |
| A new setting with a list | Rejected: 1.5.0 refuses an unknown key, which blocks a rollback. |
| **The certificate as a `VRLOG REVOCATION` block of the CA file, which revokes its key** | Chosen. The file is already trusted, distributed and reloaded, so the block needs no signature and also works with another CA. |

The admin port makes a handshake for each request. A peer session keeps only the certificate's name, so a new revocation ends the sessions of that name once;
a node with a new key reconnects. A node of 1.5.0 ignores the block.
