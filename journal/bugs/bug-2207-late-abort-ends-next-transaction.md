# Bug 2207: an operator's abandoned abort ended the next transaction

- **Found by:** an independent test.
- **Symptom:** The command was given up while a link dropped packets. When the link recovered, it aborted the producer's next transaction and fenced the producer.
- **Cause:** WriteTxnMarkers names no transaction. The node asks the partition which one is open, and went on although its client had left.
- **Fix:** The node continues only if the client is still connected after the partition's reply. The later steps name the transaction's number.
- **Test:** `TransactionOutcome.AbandonedOperatorAbortEndsNoLaterTransaction`.
- **Cost:** None. As for other requests, a close that has not reached the node has no effect.
