# Bug 2101: an overload alone stores records twice

- **Found by** a stress test: eight default librdkafka producers offered three times the capacity for 15 s, with no fault. Release 1.5.0
  stored 79,384 and 321,767 duplicates of 540,000 records.
- **Cause:** `Route` applied `request_hold_timeout` (5 s) also to appends that a serving primary had accepted, and one expiry failed the
  pending appends of every connection. They committed anyway, and the retries prolonged the overload.
- **Fix:** An ordered request has two deadlines. Each completion or token from the primary postpones the first by `request_hold_timeout`,
  and its expiry fails the whole route, as before. The second is the Produce request's own timeout. It fails that request and the later
  ones of its connection, which stay in the queue until their replies arrive, so that none is sent again. The limits on pending bytes
  already stop the reads, and needed no change.
- **Rejected by reasoning:**

  | Option | Why |
  |---|---|
  | Only the request's timeout | A silent primary would hold appends for 30 s instead of 5 s. |
  | Completions as the only sign of life | One partition of an overloaded shard can complete nothing for 5 s, so the route also probes. |
  | Choosing the deadline by the current state | A handover would at once fail every append that is older than 5 s. |

- **Also changed:** The 250 ms for a former primary no longer apply if the same node has only changed its token, as it does when it
  refuses waiting requests in an overload.
- **Test:** `SlowPrimary.*` and `Router.RequestWaitsOnlyTheHoldTimeoutForASilentPrimary`.
- **Measured** once, with an unoptimized build on a busy machine: the same load gave no duplicate and no failure in 539,911 records, and took 44 s.
- **Remains:** On saturated disks, an append can reach its own timeout ([bug 2102](bug-2102-backups-starve-primaries.md)).
