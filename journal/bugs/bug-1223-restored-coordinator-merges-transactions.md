# Bug 1223: after a restore of the coordinators, new commits were acknowledged and lost

- **Found by:** an independent test.
- **Symptom:** `__consumer_offsets` resumed from older state, while an intact partition had an open transaction. Every later commit succeeded, and no reader got its records.
  Aborted records became visible once the coordinator's number had caught up. A new producer could commit its predecessor's records.
- **Cause:** The coordinator issued transaction numbers and epochs again. A participant confirmed every update at or below its position, and admitted the batches into its open transaction.
- **Fix:** A new primary starts above all numbers that an earlier one can have issued, and skips some epochs. A participant refuses to open a position below its own,
  and the coordinator then fences the producer ID. [The design](../design/transaction-numbers-after-a-loss.md) has the options.
- **Tests:** `RestoredCoordinator.*`.
- **Cost:** No format changes. The first transaction of an ID after a change of primary takes one more replicated round, and its first InitProducerId skips up to 32 epochs.
  A partition no longer reads a transactional epoch as the age of its producer ID, which would have delayed such producers by 30 s after a topic's recreation.
- **Remains:** The commit of the transaction that was open at the failure can be acknowledged although the loss has removed that transaction. The design says what would end that, and
  `RestoredCoordinator.CommitOfALostTransactionIsRefusedOrVisible` is its expected failure.
- **A second independent test** found two more cases, which 1.6.0 has too. Neither has a test of its own.
  - The backup has a transaction open that was later aborted. The restored record is open, so the same producer's next transaction continues that number and commits the aborted records.
    A primary that knew of the loss could fence every ID, which needs a stored leader epoch.
  - If the producer ID changes after the restore, no later update reaches the old ID's row, and the lost transaction blocks readers until an operator aborts it.
    An opening update could abort the other producer IDs of its transactional ID.
