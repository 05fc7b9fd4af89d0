# Bug 458: one failed link to the control primary stops partitions and groups

- **Found by** the `javaclient` tester.
- **Symptom:** Node 2 kept leading with node 3, but clients were sent to node 1, which could not reach it. A Java producer got no
  acknowledgement for 53 s, until the run ended.
- **Cause:** Node 1, the control primary, reported node 2 as down. The choice of a substitute assumed that a view change follows.
- **Fix:** If no successor is known 2 s after the report, the control primary is no longer a substitute while there is another
  replica. The substitute also lists the partition's groups. Before that the choice is unchanged, because librdkafka depends on it
  after an exit (metadata-after-leader-exit.md).
- **Test:** `tests/process/membership/test_failed_link_to_control_primary.py`.
- **Cost:** Clients stall for `session_timeout`, those 2 s and the timeout of their request in progress.
- **Second fix:** Only a primary reports its group, so the status called the partition unavailable. A backup without a primary reports a problem, however.
  If enough backups report none for `session_timeout` after a member went down, the health is `unknown` and the reason says that they follow a primary.
- **Rejected:** A primary without a control session could become unwilling to lead. In an outage of the control group the sessions end and return at
  different times, so every group would change its view twice, and an overloaded control primary would add view changes to its load.
- **What remains:** The members of such a group get no restart permit. By reading, a KafkaJS producer whose single leader is the control primary still waits.
