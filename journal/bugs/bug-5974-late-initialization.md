# Bug 5974: a late InitProducerId aborted a transaction

- **Fix:** While a transaction is open, the request gets `CONCURRENT_TRANSACTIONS`, and only its repetition on that connection starts an epoch. Kafka costs the same retry there.
  The proof is for the epoch: each commit raises the fence's version, so a busy producer could otherwise never be fenced.
- **Remains:** Between two transactions it fences the producer, as in Kafka. The same rule there would add librdkafka's back-off of 500 ms to every start.
- **Tests:** `Transactions.LateInitializationAbortsNoTransaction`, `Transactions.BusyProducerDoesNotOutdateTheProofOfANewInstance`.
  `test_late_initialization_between_transactions_fences_no_producer` is an expected failure for what remains.
