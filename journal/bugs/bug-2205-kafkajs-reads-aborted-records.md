# Bug 2205: KafkaJS read aborted records when transactions overlapped

- **Found by:** an independent test. Kafka 4.4 shows the same.
- **Symptom:** Two transactions overlapped in a partition, and the later one aborted first. A KafkaJS consumer got a record of the earlier one.
- **Cause:** KafkaJS compares each record only with the next entry of `aborted_transactions`, and takes at most one. The entries had the order of their markers.
- **Fix:** Each entry has the offset of its first batch in the response, and the list has that order. A transaction without a batch there has no entry.
  One that has only its marker there keeps an entry, so every abort marker still ends one.
- **Rejected:** Sorting by the transactions' first offsets. A fetch that starts inside two of them would still admit one aborted record.
- **A second case:** KafkaJS 2.2.4 also takes every record whose key is four zero bytes, such as the integer 0, for an abort marker. It delivered that record and the rest of its
  transaction, and no list can prevent that. A client that names no software and uses Fetch 11 or lower therefore gets no aborted batch and no list. If the last batch
  is removed, a marker of no producer takes its offsets, as in a mirror's gap.
- **Tests:** `Transactions.EachAbortedEntryNamesItsFirstBatchInTheResponse`, `Transactions.FetchOfKafkajsHasNoAbortedBatchAndPassesTheirOffsets`, `test_consumer_skips_aborted_records`.
- **Cost:** One pass over the batch headers of a read that has aborted ranges, and for those clients one copy of it. Other reads are unchanged.
