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

## ALLOW without SASL

Every client is then `ANONYMOUS`, and had every right that was not denied. Now the first option below applies, behind the cluster setting `acl.restrict.anonymous`, which
`cluster init` sets at format 8. An existing cluster keeps it off. Granting `ANONYMOUS` every right at the finalize would need no setting, but would add a user and ACLs that nobody created.
AlterConfigs, which resets the keys that it omits, leaves this one alone.

| Option | Objection |
|---|---|
| As in Kafka, a resource with an ALLOW ACL is closed to all others | A cluster that has created its users before it enables SASL would lock out all clients in the roll. Hence the setting. |
| CreateAcls gets `SECURITY_DISABLED` | It restricts nobody either, prevents that preparation with Kafka's tools, and fails three parts of librdkafka's test 0081 that pass. |
