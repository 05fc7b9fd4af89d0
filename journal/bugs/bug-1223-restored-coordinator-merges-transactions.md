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
- **What that left:** The commit of the transaction that was open at the failure was acknowledged although the loss had removed it. A second independent test found two more cases, which 1.6.0 has too.
  - The backup has a transaction open that was later aborted. The same producer's next transaction continued that number, and committed the aborted records.
  - The producer ID changes after the restore. No later update reached the old ID's row, and the lost transaction blocked readers.
- **Fix at format 9:** The coordinator resumes in a far later view, and applying its first entry there fences every ID. A participant ends the open transactions of a new producer ID's predecessors.
- **Tests of that:** `RestoredCoordinator.*`, `test_restored_coordinators.py`, and `LOSS` in `spec/transactions.pml`.
- **Its cost:** Every transactional producer of a restored coordinator must restart, also one that has lost nothing. The retry of a commit that the backup has gets `PRODUCER_FENCED`, although it stays committed.
  The first update for a producer ID scans the participant's producers.
- **Remains:** Below format 9, and for a backup from before the finalize, the three cases. At format 9, a lost transaction in a partition that its ID never uses again blocks readers until an operator aborts it. Bugs 4266 and 4267 are two more such cases.
