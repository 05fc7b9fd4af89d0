# Bug 5206: the age of an open transaction returned to zero at a change of primary

- **Found by:** an independent test.
- **Symptom:** After `node upgrade`, `vrlog_oldest_transaction_age_seconds` and `transaction list --topic` fell from 17 s to 1 s, which also delayed `VrlogTransactionOpen`.
- **Cause:** The age is in log time, which a new primary resumes from the last stored command. An idle partition stored one only every 10 minutes.
- **Fix:** While a transaction is open in an idle partition, the periodic command follows after 5 s, or a quarter of the stored age. A change of primary loses at most 5 s or a fifth of the age.
- **Rejected:** The wall time of the first batch, which needs a format and depends on two nodes' clocks.
- **Test:** `Transactions.AgeOfAnOpenTransactionSurvivesAChangeOfPrimary`.
- **Cost:** About 8 small entries in each partition in which a transaction is idle for a minute. None while the partition gets appends.
