# Bug 102: an admin command that timed out runs later

- **Found by** an independent test.
- **Symptom:** `topic delete --purge` timed out on a paused node. When the node resumed, it purged the topic that had been
  recreated meanwhile.
- **Cause:** When the control primary refused an outdated `base_version`, the node adopted the new one without asking whether its
  HTTP client was still waiting. Moves, seals, quotas, rebalances and upgrades had no fence, and a rack did not fence its nodes.
- **Fix:** The node polls the client's socket after it has chosen each base version, as for Kafka requests. Whatever a client
  changes after giving up then has a higher version. `list_change_subjects` gives any two operations that can undo each other a
  common subject. A call whose earlier attempt may have run never adopts a newer version, because it could then take effect before
  and after another change. The primary recognizes a repetition of the last change of a subject, so that a lost reply alone still
  ends in success.
- **Second fix:** An independent test showed that an abandoned decommission still ran after an `undrain` that had changed
  nothing. A completed operation without effect now commits an empty delta, and so fences its subjects.
- **Test:** `tests/process/topics/test_abandoned_admin_request.py`; `ChangeOutcome.UndoesNoLaterChangeAfterAPauseOfItsNode`.
  `ChangeTable.HasEveryChangingOperation` fails for an operation that the table lacks.
- **Cost:** A client that closes its sending side before the response gets `unavailable` for a change, because TCP shows that like
  a close. A change whose reply is lost in a control failover gets `timeout` instead of a second execution.

An independent test found that a `rebalance pause` during a move fenced no abandoned `rebalance start`, because its result is not complete.
It does now (`tests/process/topics/test_abandoned_rebalance_start.py`).
