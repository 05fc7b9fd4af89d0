# Bug 103: a lagging node uses the offsets of a recreated topic's predecessor

- **Found by** an independent test.
- **Symptom:** After a pause of 0.3 s, a node returned the offset of the deleted topic, and acknowledged a commit that was absent
  afterwards.
- **Cause:** A node waited for current metadata only if a name was unknown. It resolved a reused name to the old ID, which the
  coordinator accepted.
- **Fix:** The coordinator refuses a commit for an ID that it knows as deleted, and adds a marker to an offset response that has
  one. The node then catches up and resolves the name again, or gives a retriable error. The coordinator's own node can be the one
  that lags, so a name is free only once the members of the coordinator partitions have confirmed the deletion, or are silent
  beside a primary that has. Two other designs were rejected by reasoning. A barrier before each commit would make commits need a
  control quorum. Omitting the offsets of deleted topics would hide them just after an undelete. No format changes: a node of
  release 1.4.0 takes the marker for an unknown topic, and catches up.
- **Second fix:** An independent test showed that a group without old offsets had no marker, so the node denied the new topic's
  offset, and that OffsetDelete accepted the old ID. Without current metadata, any offset of an unknown live topic now gives an
  error. The coordinator refuses OffsetDelete like a commit.
- **Test:** `tests/process/consumers/test_recreated_topic_offsets.py`.
- **Cost:** Reusing a name waits for `session_timeout` beside a silent coordinator member, and for as long as a coordinator
  partition with such a member has no primary (`--purge --force` ends that wait).
- **Third fix:** A member that stayed cut off from the control group, and became the coordinator afterwards, accepted the old ID. A
  name is now free only once a majority of each coordinator partition knows of the deletion, and a new primary
  serves only after a majority has told it which topics are deleted (`DeletionSurvey`). That costs one round trip in each change of
  a coordinator. A member of release 1.4.0 reports no deletion. A first version skipped this while the node's control session seemed
  valid, and failed 8 of 10 runs: a name can be free before the node notices that its session has ended.
