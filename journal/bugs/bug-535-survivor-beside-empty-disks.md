# Bug 535: the last survivor of a sealed partition was decommissioned without `--force`

- **Found by** an independent test.
- **Symptom:** two of three members returned with empty disks, and the stopped survivor was then removed without a refusal. It cannot boot afterwards, so no salvage can read it.
- **Cause:** `can_abandon_replica` took each member's node that is up for a survivor.
- **Fix:** a node that reports a waiting learner is none.
- **Test:** `tests/process/salvage/test_survivor_beside_empty_disks.py`.
- **Cost:** none.
- **Second fix:** That rule missed a lagging or restored member, and an empty one before its first report. No member counts as a survivor any more: each member
  of a sealed partition without a primary needs `--force`, or the deletion of the topic. A lost member can hold the last records as well as a stopped one.
- **Rejected:** Comparing log positions. The node that is to be removed is down, so its position is unknown.
