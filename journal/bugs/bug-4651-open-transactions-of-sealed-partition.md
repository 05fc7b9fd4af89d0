# Bug 4651: the transactions of a sealed partition stayed open

- **Symptom:** `read_committed` consumers stopped for good at a transaction that was open at the seal, although it had committed in the other partitions.
- **Cause:** The sealed primary confirmed the decision, and could commit no marker. The coordinator then forgot it.
- **Fix:** That primary ends the transaction in a copy of its table, and does not confirm it, so its successor gets the decision too. Clients need no marker, because the producer has no later batch there.
- **Rejected:** A marker in a sealed log, whose promise is that nothing follows what a salvage has read.
- **Remains:** The decision is sent at each tick until the topic is purged. A salvage reads replicas and not the coordinator, so it still lists such a transaction as undecided.
- **Test:** `Transactions.ReadersOfASealedPartitionGetTheDecisions`.
