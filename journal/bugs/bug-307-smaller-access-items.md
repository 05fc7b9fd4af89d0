# Bug 307: a user without rights obtained producer IDs or blocked upgrades

Found by the security review. The tests are in `tests/process/security/test_producer_id_without_right.py`.

## Producer IDs

- **Symptom:** InitProducerId succeeded for every authenticated user.
- **Cause:** It checked no right.
- **Fix:** As in Kafka, it needs `write` on some topic or on the cluster. A node confirms its metadata before it refuses.
- **Cost:** An idempotent producer without any `write` grant gets `CLUSTER_AUTHORIZATION_FAILED`, which clients treat as fatal.

## The upgrade socket

- **Symptom:** A local user who bound its abstract name while the node was down made `node upgrade` fail.
- **Cause:** The name was predictable, and the command tried no other.
- **Fix:** The node then adds a random suffix. The command reads the candidates from `/proc/net/unix`, connects without blocking, and takes the
  first whose owner it trusts. Another user's socket no longer hides that the node is down. A socket file would have added a file to the data directory.
- **Cost:** The command of a release before 1.5.0 does not find a suffixed name.

## Open: ALLOW without SASL

Every client is then `ANONYMOUS` and has every right that is not denied. The test has an expected failure. Two fixes were rejected.

| Option | Objection |
|---|---|
| As in Kafka, a resource with an ALLOW ACL is closed to all others | A cluster that has created its users before it enables SASL would lock out all clients in the roll. That needs a setting, which is a new feature. |
| CreateAcls gets `SECURITY_DISABLED` | It restricts nobody either, prevents that preparation with Kafka's tools, and fails three parts of librdkafka's test 0081 that pass. |
