# Bug 224: during a roll, a node acknowledges a change and then denies it

- **Found by** an independent test.
- **Symptom:** On one connection through `node upgrade`, DescribeConfigs returned the old value, a new topic was unknown, and
  Produce succeeded after DeleteAcls.
- **Cause:** That of [bug 310](bug-310-takeover-ignores-revocations.md). The predecessor also skipped the wait for the version of
  its own changes.
- **Fix:** That of bug 310, and a change is reported only when both processes enforce it: the predecessor waits until the
  successor has the version, and the successor until it has all connections. With only the first of these waits, one Produce still
  succeeded after DeleteAcls in 15 takeovers. Reading the event loop showed another possible cause, which needs no takeover: a
  shard reads its sockets before it runs the task that applies new metadata. A change now also waits for every shard.
- **Test:** `tests/process/security/test_metadata_during_takeover.py`.
- **Cost:** A change that the successor makes while connections move is answered up to 300 ms later, or 2 s if one of them is slow
  to finish.
