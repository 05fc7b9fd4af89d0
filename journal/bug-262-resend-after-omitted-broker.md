# Bug 262: librdkafka resends and reorders batches with `retries=0` (open)

- **Found by** the `undelete` tester.
- **Symptom:** librdkafka 2.16.0 producers without idempotence, with `retries=0` and a metadata refresh every 0.2 to 1 s, had 600 to 750 of about
  13,000 acknowledged records out of order in six pauses or isolations of a leader, and 1 to 11 stored twice. A kill, a pause of 1 s,
  librdkafka 2.0.2 and the default refresh interval had none.
- **Cause:** Metadata omits a node that is reported down. The client then destroys that broker's handle, and sends its batches in flight again
  without counting a retry, behind those that it has sent to the new leader. The resend is a new request on a valid connection, so the check
  of [bug 204](bug-204-two-connections-order.md) admits it. By reading, a Kafka cluster that fences a broker triggers the same resend.
- **Open:** No fix was tried, for lack of time. Metadata could keep listing a down node for such producers, but clients send some requests to
  every listed broker, and a Metadata request does not show whether its client is such a producer.
- **Test:** `tests/regressions/test_262_resend_after_omitted_broker.py`, an expected failure.
