# Bug 458: one failed link to the control primary stops partitions and groups

- **Found by** an independent test.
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
- **Third fix:** That objection does not hold if other nodes keep naming a primary that this node does not hear, because a node names one only during its own session. After 6 s of that, the node
  hands over its primaries, so their groups are reported and permits follow the ordinary rules. `FailedControlLink.*` tests it.
- **Wrong guess:** I took those hints from the refusals of registrations. After a few seconds they come only from the search of the seeds, and the primaries returned.
- **Rejected:** Relaying the session through another control node needs a format, and would make a node look up that some peers cannot reach.
- **Cost:** The node counts as down, so the other members of its groups of three get no permit until the link returns.
