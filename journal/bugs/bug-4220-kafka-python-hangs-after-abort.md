# Bug 4220: after an abort, kafka-python hangs in `send_offsets_to_transaction`

- **Found by** an independent test, with release 2.3.0.
- **Cause:** the first TxnOffsetCommit after an abort was refused, and releases 2.2.1 to 2.3.3 complete no future after any error of that request.
- **Fix:** FindCoordinator names one node for both keys of a client whose ID starts with `kafka-python-producer-`, and the response to AddOffsetsToTxn proves the next commit on that connection. See [the design](../design/late-requests-without-refusals.md).
- **Tests:** `TransactionProofs.RegistrationProvesTheOffsetsOfItsConnection`, `test_offsets_after_an_abort_get_no_error`.
- **Cost:** one query of the group's coordinator for each AddOffsetsToTxn of that client, and of clients without a software name.
- **Remains:** with another `client.id`, FindCoordinator for the group looks like a consumer's, so the commit can use another connection. There it has the same bytes as a late one. That case of the test is an expected failure.
