# Bug 4218: after a reconnection, sarama never again commits offsets of several topics

- **Found by** three independent tests. Each commit failed after 51 attempts.
- **Cause:** a repetition was identified by its bytes, and sarama encodes each attempt from a map, in another order.
- **Fix:** `identify_request` sorts the topics and partitions of TxnOffsetCommit and AddPartitionsToTxn. The content still counts, because two different requests can both be late.
- **Test:** `TransactionProofs.RepetitionMayHaveAnotherOrderButNoOtherContent`.
- **Cost:** a second decoding, only on a connection with a refusal or a proof.
