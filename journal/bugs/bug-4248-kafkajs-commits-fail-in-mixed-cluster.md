# Bug 4248: KafkaJS fails commits in a cluster that is mixed with 1.6.0

- **Found by** an independent test of the fix of bug 2209; no release has it. With one of three nodes upgraded, three of six producers failed 25 to 40% of their commits.
- **Cause:** KafkaJS asks a random node for its coordinator before each request. Release 1.6.0 named the primary, and the fix the node of the client ID.
  The coordinator's fence refused the alternating connections, and KafkaJS does not repeat a commit.
- **Fix:** that rule is undone for KafkaJS. `BatchFenceCheck` alone prevents the duplicates of bug 2209.
- **Rejected:** enabling the rule once every node has it. The nodes do not switch at the same moment, and each switch fails commits.
- **Test:** `TransactionProofs.KafkajsGetsThePrimaryAsItsCoordinator`.
- **Cost:** after an abort, a producer whose batches go to another node than its coordinator retries one request, with its back-off of about 300 ms.
