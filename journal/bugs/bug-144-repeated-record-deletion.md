# Bug 144: a resumed node repeats an abandoned DeleteRecords

- **Found by** an independent test.
- **Symptom:** A primary paused with a deletion in progress. The client repeated it elsewhere, `undelete-records` restored the
  records, and the resumed node deleted them again.
- **Cause:** A primary that stopped leading called a proposed deletion not executed, and the router repeats every unordered
  request.
- **Fix:** A deletion is sent like a batch without idempotence: at most once, and not after an interruption of its node. A
  proposed one gets a retriable error, so only a waiting client repeats it.
- **Test:** `DeposedPrimary.RepeatsNoDeletionAfterItsRecordsWereRestored`.
- **Cost:** Clients see a retriable error where the node used to retry. An unknown outcome also fails the appends that the same
  shard has pending for the partition.
