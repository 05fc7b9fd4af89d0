# Bug 530: a planned failover cancels a shorter retention that is in its delay

- **Found by** an independent test.
- **Symptom:** after a failover within `record_deletion_delay` of a shorter retention, both clusters have the earlier limit. No record is lost.
- **Cause:** since [bug 157](bug-157-mirror-copies-delayed-retention.md), a mirror copies the enforced limit, and names the other in a notice. No later run follows
  the promotion, and the reverse mirror copies the earlier limit back.
- **Fix:** `topic demote` refuses producers at once, but completes only after the delay. The last mirror then copies the new limit.
- **Rejected by reasoning:** to copy the requested limit of a demoted topic, because an undo in the source would then not save the copy.
- **Test:** `tests/process/topics/test_failover_cancels_shorter_retention.py`.
- **Cost:** such a failover waits for the rest of the delay, or for `topic alter --force`.
