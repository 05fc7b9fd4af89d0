# Bug 5234: every upgrade stalled a producer without idempotence for 40 ms

- **Found by:** an independent test of the fix of [bug 2215](bug-2215-abandoned-batch-follows-later-one.md). No release has it.
- **Symptom:** The longest append of each roll took 45 to 62 ms for a librdkafka producer that awaits each record.
- **Cause:** After a takeover, or a move to another event loop, the delay of the first batch counted from the start of the connection. Each
  producer was therefore probed, and the kernel of a busy client delays the acknowledgement of one byte by 40 ms.
- **Fix:** That delay counts from the socket's last output, which the kernel knows, so no format is needed. A silent connection is still
  probed, because its replacement may have appended in the previous process. The kernel of a silent client acknowledges at once.
- **Rejected:** Taking every inherited connection for connected, which would store an abandoned batch that arrives with the takeover.
- **Test:** `ClientProbe.BusyProducerIsNotProbedAfterTakeover` and `ClientProbe.BusyProducerIsNotProbedAfterMove`.
  `ClientProbe.SilentProducerIsProbedAfterTakeover` keeps the probe of a silent one.
- **Cost:** One `getsockopt` for each connection that moves.
- **Remains:** A retransmission also counts as output, so `measure_connection_age` adds seconds for a socket that has had one. Its
  producer is probed once after an upgrade or a move, which can take 40 ms.
