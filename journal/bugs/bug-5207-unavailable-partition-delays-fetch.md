# Bug 5207: a partition without a majority held a Fetch for 5 s

- **Found by:** an independent test.
- **Symptom:** If the other partitions of a Fetch had no records, the response took `request_hold_timeout`, and not the documented 1 s.
- **Cause:** Late queries were abandoned only if the response had records or an error.
- **Fix:** They are also abandoned once the request is due and any partition has its offsets. A Fetch whose partitions are all late still waits, because an error would only make the client ask again.
- **Test:** `UnavailablePartition.DelaysAFetchWithoutRecordsForOneSecond`.
- **Cost:** A new consumer gets `NOT_LEADER_OR_FOLLOWER` for a failover that takes over 1 s.
