# Bug 4965: a KafkaJS retry of a compacted batch was refused for good

- **Cause:** The producer table had Kafka's CRC, which covers the header's timestamps. KafkaJS sets them anew in each attempt.
- **Fix:** The table has the CRC of the bytes behind the header. A CRC is linear, so one multiplication for each byte of the length derives it from the header, without reading the records.
  It also needs no second case for `LogAppendTime`, and recognizes such a retry after retention.
- **Rejected:** A second CRC over each batch costs every replica time for each byte. Storing the timestamp makes each producer 20 bytes larger.
- **Remains:** A batch with other bytes is still ambiguous, because KafkaJS changes the deltas if only some records have their own timestamp.
- **Tests:** `CompactionTest.StoresNoRetryWithNewTimestampsOfARemovedBatch`, `test_retry_with_new_timestamps_of_a_removed_batch_gets_its_offset`.
