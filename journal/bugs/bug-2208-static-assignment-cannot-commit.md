# Bug 2208: a consumer with `group.instance.id` and `assign()` could not commit offsets in a transaction

- **Found by:** three independent tests.
- **Symptom:** `send_offsets_to_transaction` failed with `ILLEGAL_GENERATION` while the group did not exist. Kafka accepts it.
- **Cause:** Every TxnOffsetCommit with an instance ID was taken for a member's.
- **Fix:** As for a plain commit, a negative generation may create the group.
- **Test:** `TransactionOutcome.ConsumerWithAnInstanceIdCommitsOffsetsWithoutJoining`.
- **Cost:** None.
