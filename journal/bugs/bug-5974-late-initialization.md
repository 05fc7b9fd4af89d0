# Bug 5974: a late InitProducerId aborted a transaction

- **Fix:** While a transaction is open, the request gets `CONCURRENT_TRANSACTIONS`, and only its repetition on that connection starts an epoch. Kafka costs the same retry there.
  The proof is for the epoch: each commit raises the fence's version, so a busy producer could otherwise never be fenced.
- **Remains:** Between two transactions it fences the producer, as in Kafka. The same rule there would add librdkafka's back-off of 500 ms to every start.
- **The close of its connection does not prevent it:** While one of three nodes was cut off for 3 s, 28 of 200 starting librdkafka 2.0.2 producers were fenced, and none of 40 without the fault.
  Each that was examined had sent the request to that node, closed the connection after 500 ms, and repeated it elsewhere. `test_initialization_held_by_an_isolated_node_fences_no_producer` is an expected failure for it.
- **Tests:** `Transactions.LateInitializationAbortsNoTransaction`, `Transactions.BusyProducerDoesNotOutdateTheProofOfANewInstance`.
  `test_late_initialization_between_transactions_fences_no_producer` is an expected failure for what remains.
