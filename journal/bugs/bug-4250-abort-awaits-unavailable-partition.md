# Bug 4250: librdkafka's abort blocks while a partition of the transaction is unavailable

- **Found by** an independent test of the fix of bug 4216; no release has it. `abort_transaction(30)` timed out, against 0.1 s on 1.6.0.
- **Cause:** the abort includes an InitProducerId, which waited until every participant had every decision.
- **Fix:** an InitProducerId that keeps its producer ID and aborts nothing waits only for its own entry. The next transaction's update carries the decisions, as it does within one epoch,
  and a participant that has that update refuses the old epoch. The abort takes 0.09 s.
- **Test:** `TransactionProofs.RenewalAfterAnAbortAwaitsNoParticipant`.
- **Remains:** during an upgrade, the abort still waits if an upgraded node forwards it to a coordinator's primary of 1.6.0. So does the one abort in about 32,000 that takes a new producer ID.
