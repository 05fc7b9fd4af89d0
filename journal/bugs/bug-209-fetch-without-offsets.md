# Bug 209: A Fetch reports the offsets -1 without an error

- **Found by** an independent test.
- **Symptom:** A partition whose primary answered 20 ms later than another had no error and the high watermark -1.
- **Cause:** The response was sent with the default values of the partitions that had not answered.
- **Fix:** A long poll reports the offsets that the connection received within the last 10 s, as it does for an adopted wait. Otherwise
  the response waits until the partition has been silent for 1 s, and gives it `NOT_LEADER_OR_FOLLOWER`. Two options were rejected by
  reasoning: Java discards a full response that omits a partition, and an error after 20 ms would make kafkajs rejoin in rolls.
- **Test:** `PausedPrimary.LatePartitionHasOffsetsOrError`; `Fetch.ReportsRecentOffsetsOfLatePartitionAndThenAnError`.
  `Fetch.IsNotDelayedByPartitionWithoutPrimary` expected no error for the silent partition, and now expects one, with the same timing.
- **Cost:** A partition without a primary can delay the others of a connection once, by up to 1 s. A connection keeps the latest offsets of
  each partition.
