# Bug 5205: ListTransactions within the limits caused failovers

- **Found by:** an independent test.
- **Symptom:** With 100,000 IDs of 1,024 bytes in a coordinator partition, `transaction list --all` silenced the node for about a second, and its partitions failed over.
- **Cause:** One step of the event loop copied, checked and encoded 100 MB. In a profile of about 850 ms, the check for invalid UTF-8 took 60%, the Kafka encoding 15%, and the coordinator 10%.
- **Fix:** The checks of rights and of UTF-8 run as a background job, 16 rows at a time.
- **Second fix:** The coordinator's reply and the Kafka response were still each copied and encoded in one step. The job now also encodes its rows, and from format 9 the coordinator
  answers in pages of 256 stored IDs. The next page is requested once the job has finished the previous one. An ID that exists throughout the listing appears exactly once.
- **Remains:** Below format 9, the coordinator's reply is one piece, because a cursor in the query needs a format.
- **Test:** `Transactions.LongListingDoesNotBlockTheEventLoop`, `ListingTakesItsIdsInPagesFromFormat9` and `ListingFailsIfARevertFollowsItsFirstPage`.
- **Result:** In the script that found it, the slowest append took 0.01 to 0.02 s in three runs, against 0.32 s in one with only the first fix (shared machine).
- **Cost:** A listing takes longer on a busy node, and one round of heartbeats for each page. Its rows are no longer of one moment.
