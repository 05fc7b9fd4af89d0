# Bug 2209: after an abort, KafkaJS commits duplicates

- **Found by** an independent test. After an abort, the committed records `a b c d e` read as `a a b b c c d e e`, without a fault or an error.
- **Cause:** the partition of the aborted transaction refused its batch while the others stored theirs. KafkaJS then partitions all records of the request again.
- **Fix:** the response to AddPartitionsToTxn proves the next batch on its connection. Without that proof,
  `BatchFenceCheck` refuses all batches of the request before it submits any. See [the design](../design/late-requests-without-refusals.md).
- **Tests:** `TransactionProofs.RegistrationProvesTheBatchesOfItsConnection`, `.UnnamedClientHasAllBatchesOfARequestRefusedOrNone`, `test_transaction_after_abort_has_no_duplicate`.
- **Cost:** for a client without a software name, one probe for each partition of a registration and of a Produce request with several batches. A probe writes nothing.
  A producer whose batches go to another node than its coordinator retries one request after an abort ([bug 4248](bug-4248-kafkajs-commits-fail-in-mixed-cluster.md)).
