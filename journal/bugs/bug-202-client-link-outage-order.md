# Bug 202: A batch that an outage of the client's link delayed is stored behind later ones

- **Found by** an independent test.
- **Symptom:** The leader's Kafka port dropped packets for 6 s while the node was drained. It then forwarded a retransmitted batch.
- **Cause:** The route knew only its node's pauses and the silence of peers.
- **Fix:** A node cannot tell a retransmission from the request of an idle client. A former leader therefore refuses a batch without
  idempotence if the connection dates from before its loss of leadership, and has since been silent for four fifths of
  `failure_timeout`. The wait for a Produce response is no silence.
- **Test:** `tests/process/producers/test_client_link_outage_order.py`; `StaleAppend.FormerPrimaryForwardsUntilTheConnectionFallsSilent`.
- **Cost:** A producer without idempotence that sends less often than that gets one `REQUEST_TIMED_OUT` and a closed connection when
  its leader has moved. That can happen in a roll too, and fails the send of a client without retries. The rule still has a
  threshold: shorter delays, and delays to any other node, remain [bug 204](bug-204-two-connections-order.md),
  whose fix replaces this rule from format 7.
