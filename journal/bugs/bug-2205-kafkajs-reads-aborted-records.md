# Bug 2205: KafkaJS read aborted records when transactions overlapped

- **Found by:** an independent test. Kafka 4.4 shows the same.
- **Symptom:** Two transactions overlapped in a partition, and the later one aborted first. A KafkaJS consumer got a record of the earlier one.
- **Cause:** KafkaJS compares each record only with the next entry of `aborted_transactions`, and takes at most one. The entries had the order of their markers.
- **Fix:** Each entry has the offset of its first batch in the response, and the list has that order. A transaction without a batch there has no entry.
  One that has only its marker there keeps an entry, so every abort marker still ends one.
- **Rejected:** Sorting by the transactions' first offsets. A fetch that starts inside two of them would still admit one aborted record.
- **Remains:** By its source, KafkaJS takes every record whose key is four zero bytes for an abort marker, and then delivers the rest of an aborted transaction.
  No list can prevent that; only omitting aborted batches from the response would.
- **Test:** `Transactions.EachAbortedEntryNamesItsFirstBatchInTheResponse`.
- **Cost:** One pass over the batch headers of a read that has aborted ranges. Other reads are unchanged.
