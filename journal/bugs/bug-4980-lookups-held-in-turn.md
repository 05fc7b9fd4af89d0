# Bug 4980: offset lookups of a connection were held one after the other

- **Symptom:** While a node could not reach the primaries of some partitions, a starting librdkafka consumer waited 5 s for each of them, also with its other partitions there.
- **Cause:** librdkafka sends one ListOffsets for each partition. A connection dispatches one such request at a time, and each had its own `request_hold_timeout`.
- **Fix:** For ListOffsets and OffsetForLeaderEpoch, the timeout counts from the start of the connection's backlog. After one wait for a partition has failed, the next ones
  are not held either until its primary answers, so retries do not block the connection again. Each still gets 100 ms for a probe, and one that was sent to a primary has no timeout.
- **Cost:** Such a lookup gets its retriable error after 100 ms if a view change coincides with a backlog of 5 s.
- **Remaining wait:** A lookup that was sent just after the link failed waits until its node notices that, and then for the timeout: 4.2 s plus
  `request_hold_timeout` in three runs with 1, 2 and 5 s. The lookups behind it took 100 ms each.
- **Tests:** `tests/process/faults/test_pipelined_lookups_on_failed_link.py`.
