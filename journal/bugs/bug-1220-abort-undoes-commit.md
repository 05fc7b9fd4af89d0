# Bug 1220: `transaction abort` undid an acknowledged commit in one partition

- **Found by:** an independent test.
- **Symptom:** A commit had not reached a partition that was sealed, or whose topic was deleted and later undeleted. After the command, readers got the other partitions' records only.
- **Cause:** The command's update to the partition listed no committed numbers, on the assumption that the coordinator answers only after every delivery.
  Since bug 4972 it does not wait for such participants, and a participant aborts each transaction that an update omits.
- **Fix:** The command reads the coordinator's record after the decision. Every update is built by `TransactionRecord::make_update`, which lists the stored commits of its producer ID.
  A commit that is no longer stored has reached the partition, which then ignores the update.
- **Rejected:** The numbers in the response to `AbortQuery`, which needs a format. The existing `DescribeTransactionQuery` also works with a coordinator of 1.6.0.
- **Test:** `TransactionOutcome.OperatorAbortCommitsWhatTheCoordinatorHasCommitted`.
- **Cost:** One more query for each abort by an operator. A node of 1.6.0 that receives the command still has the bug.
