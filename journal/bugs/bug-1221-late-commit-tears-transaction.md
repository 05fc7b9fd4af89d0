# Bug 1221: an abandoned OffsetCommit discarded the offsets of a later transaction

- **Found by:** an independent test.
- **Symptom:** A plain commit was delayed, and its client closed the connection. It arrived between a transaction's TxnOffsetCommit and EndTxn. The records were committed, and the group kept the older offset.
- **Cause:** The commit's fencing token was compared only with stored offsets. It got a newer version than the pending offset, which was then dropped as replaced.
- **Fix:** The token is also compared with the pending offsets. The node repeats the commit with a new token only while its client is connected.
  Pending offsets are indexed by group, so a commit does not scan the other groups' transactions.
- **Test:** `TransactionOutcome.AbandonedCommitReplacesNoPendingOffset`.
- **Cost:** One internal round trip for a plain commit of a partition for which a transaction has sent an offset since that connection's last commit.
