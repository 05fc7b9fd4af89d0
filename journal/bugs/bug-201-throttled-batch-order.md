# Bug 201: A quota and a change of leader reorder acknowledged records

- **Found by** an independent test.
- **Symptom:** A batch without idempotence waited for seconds in a throttled connection. After `node drain`, it was forwarded and
  stored behind later batches that its producer had sent to the new leader.
- **Cause:** The route measured a request's age from its dispatch, so it saw no time for which the connection's input was paused.
- **Fix:** `InputDelays` records a backlog from any pause of the input until the socket is drained. The route refuses a batch if other
  nodes led for four fifths of `failure_timeout` of that period. Merely backdating the request is not enough: a route learns of a
  new epoch only when it is used. It therefore now follows the leader of each group that its node has led.
  The first version also refused batches with `acks=0`, whose loss the test of bug 137 showed. They are exempt here and in bug 202.
- **Test:** `tests/process/producers/test_throttled_batch_order.py`.
- **Cost:** A throttled or saturating producer without idempotence gets `REQUEST_TIMED_OUT` from a node that forwards. A shorter
  backlog, and one from before a takeover, remain [bug 204](bug-204-two-connections-order.md), whose fix replaces this rule from format 7.
