# Bug 445: a key with a passphrase blocks a node

- **Found by** an independent test.
- **Symptom:** a boot or a reload printed `Enter PEM pass phrase:` and waited on the main thread.
- **Cause:** both TLS contexts kept OpenSSL's default callback, which reads the terminal or standard input.
- **Fix:** a node's contexts supply no passphrase, so the key is refused. The commands still ask for that of an operator's key.
- **Test:** `tests/process/security/test_encrypted_key_file.py`.
- **Cost:** a node cannot be given a passphrase on its terminal.
