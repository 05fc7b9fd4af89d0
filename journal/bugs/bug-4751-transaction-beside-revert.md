# Bug 4751: a transaction that started with a revert left it unfinished

- **Symptom:** The level fell to 7 before the partition reported its record. Every transactional producer was refused until a finalize, and converted coordinators had dropped their IDs.
- **Fix:** The topics with records convert first, and the level and the coordinators only after all of them. A blocker before that raises those topics again.
- **Why not a separate fence:** A first phase in which each primary refuses transactions needs replicated state in every partition, or a failover undoes it. The conversion is that state already, and loses nothing that matters when it is undone.
- **Wrong guesses:** A group's report can be from before a cancelled revert, so the nodes' `converted_version` counts too. A refused call may change nothing, so the call that cancels the revert reports a wait, and the next one the refusal.
- **Remains:** A transaction that opens after the last partition has converted can hold no record. The revert waits for its timeout.
- **Tests:** `LateRevertBlocker.*`, `tests/process/transactions/test_revert_race.py`.
