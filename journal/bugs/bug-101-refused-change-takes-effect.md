# Bug 101: a change that was answered with "nothing changed" takes effect

- **Found by** an independent test.
- **Symptom:** With both control backups paused, `topic.alter` got `unavailable`. It committed when they resumed, and its
  retention deleted all records.
- **Cause:** `AdminClient` repeated an idempotent operation after a timeout, and reported the error of the last attempt.
- **Fix:** A call remembers that one attempt had an unknown outcome, and `finish_call`, through which every answer passes, then
  turns each error into `timeout`. The same mistake was in three more places: the control primary called a change not executed
  when an earlier of several entries held it, the HTTP server answered 503 for a request that it had dropped, and `upgrade.revert`
  was repeated although a repetition goes back one more version.
- **Test:** `PausedControlBackups.ChangeThatAwaitsThemHasUnknownOutcome`; `ChangeOutcome.*` runs each changing control operation against a lost
  reply, a change of primary and a paused node.
- **Cost:** Some calls that changed nothing get `timeout`. The last attempt can end up to 2 s after `admin_timeout`.
