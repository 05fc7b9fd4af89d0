# Bug 3202: a node that refuses its own certificate ignores every revocation

- **Found by** an independent test: after a failed renewal, or a revocation of the nodes' own keys, a revoked admin key ran `user set`.
- **Cause:** `CertificateMonitor` adopted the CA file only together with an acceptable certificate and key.
- **Fix:** the authorities and revocations are a store of their own, which peers and the admin port share. When the files are refused, `TlsContext::adopt_ca_file` still adds the file's revocations.
  It takes the file's authorities if one of them has issued the served certificate, whatever that certificate's dates. Otherwise the file may be another cluster's, so the authorities stay, and the warning says so.
- **Test:** `test_revocation_applies_beside_a_refused_certificate`, with a wrong key, a revoked node and a foreign CA.
- **Cost:** a node whose own key is revoked now refuses peers with revoked keys too. Revoking every node's key stops the cluster until new certificates are installed.
