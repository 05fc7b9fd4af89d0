# Bug 226: a large batch during a format change gives other producers KAFKA_STORAGE_ERROR

- **Found by** an independent test.
- **Symptom:** while batches of 8.2 MB arrived during a change between formats 4 and 5, a producer of small records got error 56.
- **Cause:** the partition refused the large batch as it does on a full disk. That refuses all batches until the next tick, and
  the flag for it always meant a full disk.
- **Fix:** the batch gets `MESSAGE_TOO_LARGE`, which is final and affects no other. The flag now holds the status of its refusal,
  so one for a deleted topic cannot turn into a storage error either.
- **Test:** `tests/process/disks/test_large_batch_false_disk_full.py`. `PartitionTest.AppendsLargeBatchOnlyFromFormat5` had
  expected the wrong status.
- **Cost:** a large batch that arrives just before a finalize has reached its partition is not retried.
