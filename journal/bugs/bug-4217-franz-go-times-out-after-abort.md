# Bug 4217: after an abort, franz-go waits 5 s for each partition, and is fenced

- **Found by** two independent tests. A transaction of 12 partitions took 45 s, beyond its timeout.
- **Cause:** each partition refused one batch, and franz-go repeats it only after a Metadata refresh, at most every 5 s.
- **Fix:** its refusal is `NOT_LEADER_OR_FOLLOWER` with a leader hint, after which it only backs off. One repetition proves the older fences of other partitions. See [the design](../design/late-requests-without-refusals.md).
  That transaction now takes 1.1 s, against 0.35 s on Kafka.
- **Test:** `TransactionProofs.RefusalOfFranzGoHasALeaderHintAndItsRepetitionProvesOtherPartitions`.
- **Cost:** one probe for each of franz-go's transactional batches, during which its connection dispatches no other request.
- **Remains:** sarama 1.45 can answer the same refusal with sequence errors, and then aborts. Releases from 1.50 did not.
