# Bug 4219: a new sarama producer cannot fence its predecessor

- **Found by** three independent tests. Every start failed until the old transaction timed out, and the old producer could commit.
- **Cause:** InitProducerId needs a repetition on its connection while a transaction is open. sarama below 1.61.1 returns the error, and the application opens another connection.
- **Fix:** the refusal carries the age of the open transaction. If the connection's SASL exchange, or sarama's ApiVersions, was answered after its start, the node repeats the query itself.
  Releases 1.45.2 and 1.46.0 now start. See [the design](../design/late-requests-without-refusals.md).
- **Test:** `TransactionProofs.HandshakeDuringATransactionProvesANewInstance`.
- **What failed:** trusting releases by `software_version`. sarama 1.46 sends the version of the application there.
- **Remains:** without an awaited handshake, the request has the same bytes as a late one, which must not end a transaction. That covers no ApiVersions request, and
  InitProducerId 2 and 3, which release 1.37 can send before that response. `test_second_start_without_a_handshake_fences_the_predecessor` is an expected failure.
