# Bug 4233: a transaction that opens with the last step of a revert blocks it until its timeout

Open.

- **Found by** an independent test: an AddPartitionsToTxn reached its coordinator in the milliseconds between the control primary's last check and that node's learning of level 7. One partition of
  `__consumer_offsets` stayed at format 8, `upgrade status` listed no blocker, and `transaction list` timed out.
- **Cause:** `locate_transaction` refuses every request below format 8, so no client can end the transaction, and `find_group_blocker` hides it.
- **Proposed fix:** A coordinator aborts its open transactions once the level is below 8.
- **Test:** `Transactions.TransactionThatOpensWithTheLastStepOfARevertEnds`.
