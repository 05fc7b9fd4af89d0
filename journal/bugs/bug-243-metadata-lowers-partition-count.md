# Bug 243: Metadata lowers a topic's partition count

- **Found by** the `ledger` tester.
- **Symptom:** A node that had missed the growth of a topic booted without a control quorum. A running producer then failed
  records and sent keys to other partitions.
- **Cause:** The node described known topics from its own file.
- **Fix:** Without a session, a node asks three peers at a time for the partition counts of newer metadata (`PartitionSurvey`),
  and answers `LEADER_NOT_AVAILABLE` for a topic that has grown. Two other designs were rejected by reasoning. Refusing all topics
  once a peer has any newer version would end the service without a control quorum. Adopting a peer's metadata would let a
  restored disk found replicas before the control group has checked it.
- **Test:** `tests/process/topics/test_boot_with_old_metadata.py`.
- **Cost:** Three small requests every 0.7 s (10 s at 1,000 nodes) from each node without a session.
- **Second fix:** A review found a gap in the argument below. A node that reaches no peer can serve only its sole replicas, so it need not describe
  other topics. It now answers `LEADER_NOT_AVAILABLE` for them until a peer or the control group has answered since its boot. A client that
  knows only such a node then waits for it, although it might have reached the others.
- **What remains:** A node that can serve a topic reports the old count until a peer of this release with newer metadata has
  answered. Until then the node has the same disk and the same messages as in a run in which the topic never grew, and there it must
  describe the topic, because restarts and appends need no control quorum. No change to that node alone can fix this.
- **Not tried:** A growth could wait until a majority of each existing partition has stored it, before any client sees it. A node would then describe a topic
  only after it has heard from a majority of one of its partitions. That needs a growth in two phases, which a partition without a majority blocks.
