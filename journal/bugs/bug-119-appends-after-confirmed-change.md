# Bug 119: nodes that are cut off acknowledge appends after a deletion, demotion or seal

- **Found by** reading the documented limits, and reproduced by its regression test.
- **Symptom:** `topic delete` and `topic demote` succeeded, and members without contact to the control group kept acknowledging
  appends, which the purge then deleted.
- **Cause:** A deletion was confirmed by the commit of the control group alone. A demotion did not wait for nodes that seemed down.
- **Fix:** The node that has received a deletion confirms it only once no group of the topic has a majority that may not know of it
  (`topic.check_deletion`), and otherwise answers `timeout`. That serves the command line, the admin API and Kafka. A demotion is
  complete only once every node with a replica has confirmed it.
- **Test:** `tests/process/restore/test_cut_off_nodes_append_after_purge.py`;
  `TopicDeletionTest.NameIsReservedWhileACutOffMajorityCanAcknowledge`.
- **Cost:** A deletion takes a further round trip, and up to `session_timeout` beside a silent member. Deleting a topic that has lost
  a majority takes effect, but is reported as a timeout unless it has `--purge --force`. A demotion waits for a dead member to
  return or be replaced. The control primary needs this release.
- **What remains, and why no fix is possible:** `--purge --force` and the seal of a salvage exist for a majority that is lost for
  good. Compare two runs: in one the majority is destroyed, and in the other it is cut off from every other node, with its clients.
  The other nodes receive the same messages in both, so a command that completes in the first also completes in the second. The
  majority in turn receives the same messages as during an outage of the control group, in which it must keep appending. One of the
  two promises would have to go: a lease ends appends without a control quorum, and a wait makes a lost topic permanent.

## Pending appends

- **Found by** the regression test, in about 2 of 48 runs.
- **Cause:** A fenced primary admitted an append after the deletion was confirmed, and then learned of the deletion. That ended its fence,
  so the entry committed and was acknowledged. Likewise, a node confirmed a demotion while an earlier append waited for its majority, so a
  mirror that started after `topic demote` could miss an acknowledged record. A seal already abandoned the pending appends.
- **Fix:** A replica that learns of a deletion reports its pending proposals as unknown, and acknowledges no duplicate until an undelete.
  A node confirms a demotion only after the outcome of its pending proposals, and abandons them if it stops leading. Abandoning them at once
  was rejected: a planned demotion under load would give producers a fatal error for stored records.
- **Test:** `TopicDeletionTest.FencedPrimaryAcknowledgesNoAppendWhenItLearnsOfTheDeletion`, the two demotion tests beside it, and
  `UndeletedTopic.DuplicateIsAcknowledgedOnlyAfterTheUndelete`.
- **Cost:** The appends in flight at a deletion get a timeout, although an undelete can show them.
