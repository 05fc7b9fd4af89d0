# Bug 304: the first SCRAM challenge revealed users that Kafka tools had created

- **Found by** an independent test.
- **Symptom:** Unknown users always had 24 bytes of salt and 4,096 iterations.
- **Cause:** The decoy had the parameters of `vrlog user set`.
- **Fix:** A keyed hash of the name selects the salt size, alphabet and iteration count from those of the stored credentials.
- **Test:** `tests/process/security/test_unknown_user_challenge.py`.
- **Cost:** Each login computes a decoy, and a shard reads all users again after a change of the metadata, at most once in 100 µs for each
  user. The first credential with new parameters changes some decoys, which a client that asks before and after can see.
