# Bug 307: a user without rights obtained producer IDs

- **Found by** the security review.
- **Symptom:** InitProducerId succeeded for every authenticated user.
- **Cause:** It checked no right.
- **Fix:** As in Kafka, it needs `write` on some topic or on the cluster. A node confirms its metadata before it refuses. The upgrade socket
  and ACLs without SASL are still open, and were not tried.
- **Test:** `tests/regressions/test_307_producer_id_without_right.py`.
- **Cost:** An idempotent producer without any `write` grant gets `CLUSTER_AUTHORIZATION_FAILED`, which clients treat as fatal.
