# Bug 458: one failed link to the control primary stops partitions and groups

- **Found by** the `javaclient` tester.
- **Symptom:** Node 2 kept leading with node 3, but clients were sent to node 1, which could not reach it. A Java producer got no
  acknowledgement for 53 s, until the run ended.
- **Cause:** Node 1, the control primary, reported node 2 as down. The choice of a substitute assumed that a view change follows.
- **Fix:** If no successor is known 2 s after the report, the control primary is no longer a substitute while there is another
  replica. The substitute also lists the partition's groups. Before that the choice is unchanged, because librdkafka depends on it
  after an exit (metadata-after-leader-exit.md).
- **Test:** `tests/regressions/test_458_failed_link_to_control_primary.py`.
- **Cost:** Clients stall for `session_timeout`, those 2 s and the timeout of their request in progress.
- **What remains:** Only a primary reports its group, so the status calls the partition unavailable. By reading, a KafkaJS producer whose
  single leader is the control primary still waits. A primary without a control session could hand over to a member that has one; that was not tried.
