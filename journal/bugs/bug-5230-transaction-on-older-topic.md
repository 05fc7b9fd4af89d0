# Bug 5230: a transaction that writes to a topic below format 8 waits for its timeout

Open.

- **Found by** an independent test: after `upgrade revert --topic`, a librdkafka transaction with that topic waited for its whole `transaction.timeout.ms`, and failed with `_TIMED_OUT` or as fenced. No error named the format.
- **Cause:** `TransactionHandler::execute_update` answers `kRetry`, which becomes `CONCURRENT_TRANSACTIONS`. `check_participant` does not test the topic's format.
- **Proposed fix:** Unless a finalize or revert is pending, refuse such a partition as a sealed one is, and log the advice to finalize the topic.
- **Test:** `ReplicatedTransaction.TopicAtAnOlderFormatIsRefused`.
