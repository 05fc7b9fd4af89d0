# Bug 315: connections stay in plaintext after `node upgrade` turns on TLS

- **Found by** an independent test.
- **Symptom:** An open connection fetched records without TLS after two takeovers.
- **Cause:** The successor did not compare a connection with its own `kafka_security_protocol`.
- **Fix:** It closes an imported connection that lacks the TLS which it requires.
- **Test:** `tests/process/security/test_plaintext_after_enabling_tls.py`.
- **Cost:** Those clients must reconnect with TLS.
