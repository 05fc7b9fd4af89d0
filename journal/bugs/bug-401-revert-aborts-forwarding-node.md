# Bug 401: a revert to format 3 aborts a node that forwards appends

- **Found by** an independent test.
- **Symptom:** under plain load, `upgrade revert` ended up to two of three nodes with `format version=3 cannot hold deadline_ms`.
- **Cause:** `Route` set the deadline when it queued the request, and `ForwardingQueues` encoded it later, at the level of that
  moment.
- **Fix:** `flush_queue` clears the deadline below format 4. docs/internals/changing-formats.md lists every value that depends on the
  format, and where it is checked.
- **Test:** `Forwarding.RequestThatWasQueuedWithADeadlineIsSentAfterARevert`. A process test that held the requests behind a
  dropped link passed without the fix, and was discarded.
- **Cost:** such a request has no deadline, like every request at format 3.
