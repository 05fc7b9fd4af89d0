# Bug 5205: ListTransactions within the limits caused failovers

- **Found by:** an independent test.
- **Symptom:** With 100,000 IDs of 1,024 bytes in a coordinator partition, `transaction list --all` silenced the node for about a second, and its partitions failed over.
- **Cause:** One step of the event loop copied, checked and encoded 100 MB. In a profile of about 850 ms, the check for invalid UTF-8 took 60%, the Kafka encoding 15%, and the coordinator 10%.
- **Fix:** The checks of rights and of UTF-8 run as a background job, 16 rows at a time.
- **Remains:** The coordinator's reply and the Kafka response are still each copied and encoded in one step. Pages need a cursor in `ListTransactionsQuery`, and so a format.
  That stall has no expected failure: it is CPU time, and a limit on a real duration would depend on the machine's load.
- **Test:** `Transactions.LongListingDoesNotBlockTheEventLoop`.
- **Cost:** A listing takes longer on a busy node.
