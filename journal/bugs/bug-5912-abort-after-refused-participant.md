# Bug 5912: the abort after a refused first participant was fatal

- **Symptom:** After a commit, the only AddPartitionsToTxn of the next transaction was refused. Its abort got `INVALID_TXN_STATE`, which ends a librdkafka producer.
- **Cause:** The coordinator took the abort for one of the committed transaction.
- **Fix:** Every refused registration reaches the coordinator, also one that the client's node refuses, and ends that commit's state.
- **Rejected:** Answering every such abort with success, which would tell a client that has lost the response to its commit that nothing was committed.
- **Test:** `Transactions.AbortSucceedsAfterTheOnlyParticipantWasRefused`.
