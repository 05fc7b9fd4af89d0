# Bug 203: A batch is stored although its predecessor was lost between two nodes

- **Found by** an independent test.
- **Symptom:** A forwarding node's connection to the primary broke. Batch 300 of a producer without idempotence was lost, and
  batch 301 of the same client connection was stored.
- **Cause:** A disconnection discarded the queued requests, but not the `Outbox` with those of the current event-loop iteration.
  They were sent on a new connection with a token that was still valid. After a failed connection attempt, the route also
  resubmitted them, so they could be executed twice.
- **Fix:** `RequestExchange::handle_disconnection` discards both.
- **Test:** `tests/process/producers/test_batch_overtakes_lost_batch.py`; `Forwarding.DisconnectionDiscardsRequestsOfTheSameIteration`.
- **Cost:** None.
