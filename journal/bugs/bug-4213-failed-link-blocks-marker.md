# Bug 4213: one failed link kept transactions open for as long as it lasted

- **Found by:** two independent tests.
- **Symptom:** The link between a coordinator's primary and a partition's primary failed. Every group served, but an acknowledged commit never reached that partition,
  whose `read_committed` readers waited. The ID could not add the partition or initialize again.
- **Cause:** The router addresses a primary only directly. Before transactions no primary depended on another, so a client could always choose another node.
- **Fix:** The coordinator's updates go through `RelayingRouter`, which repeats a late one through other nodes and remembers the relay that answered. Updates are safe to repeat and to reorder.
  The request has a token that no primary issues, so no message changes, and a relay of 1.6.0 refuses it.
- **Rejected:** Deliveries by the coordinator's backups, which confirm nothing to the primary and open no transaction. A handover of the coordinator,
  which moves all of its groups, and does not help a partition with one replica on the other side. Sending to all relays at once, which multiplies the load of a slow partition.
- **Test:** `ReplicatedTransaction.UpdatesPassAFailedLinkBetweenTheTwoPrimaries`.
- **Cost:** The first update to each participant across a failed link waits 500 ms, and 500 ms more for each relay that cannot help. A participant without a primary gets up to ten copies of an update in 5 s.
