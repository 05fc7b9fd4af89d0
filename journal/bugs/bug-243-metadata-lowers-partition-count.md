# Bug 243: Metadata lowers a topic's partition count

- **Found by** an independent test.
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
- **Third fix:** The answer of any peer proved nothing, because that peer can have missed the growth too. A growth now needs a majority of each existing partition to be up, or `--force`,
  and a booting node describes a topic once a majority of one of its partitions has answered. The two majorities share a node. The survey asks up to 16 such members every 0.7 s, because
  three peers at a time would take most of an hour at 1,000 nodes. Tests: `tests/scenarios/topic_growth_test.cpp`.
- **Fourth fix:** A majority could crash before it was reported down or had stored the growth. From format 8, a growth has two phases: it is announced, and happens once a majority of each
  partition has stored that. A node that has an announcement, or hears of one, waits for a session. The request gets `kUnavailable` meanwhile, which its node already repeats, so the control primary holds nothing.
  An announcement is withdrawn 10 s after the last attempt.
- **Its cost:** A growth takes one more report of the members. A control outage that begins during it leaves booting nodes without a count for that topic.
- **What remains** is a limit: a forced growth, which is the expected failure. Such a node has the same disk and the same messages as in a run in which the topic never grew, and there it must describe the topic.
