# Bug 530 (open): a planned failover cancels a shorter retention that is in its delay

- **Found by** the `standby` tester.
- **Symptom:** after a failover within `record_deletion_delay` of a shorter retention, both clusters have the earlier limit. No record is lost.
- **Cause:** since [bug 157](bug-157-mirror-copies-delayed-retention.md), a mirror copies the enforced limit, and names the other in a notice. No later run follows
  the promotion, and the reverse mirror copies the earlier limit back.
- **Not fixed:** there was no time for an attempt. Set the retention again on the promoted topic.
- **Test:** `test_530_failover_cancels_shorter_retention.py`, an expected failure.
