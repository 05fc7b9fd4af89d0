# Bug 108: a committed offset goes back

- **Found by** the simulator (seed 177541), and on real processes by an independent test.
- **Symptom:** A member's first request on a connection to a paused node committed 28. It committed 29 through another node, and
  the offset ended as 28.
- **Cause:** Connections were ordered by when their first query reached the coordinator, so the delayed one counted as the newer.
- **Fix:** Each commit carries a version that its connection had learned before the request arrived. Requests that were already
  waiting in the socket get no newer one. If the same member has committed the partition on another connection after that version,
  the order is unproven, and the commit gets `COORDINATOR_LOAD_IN_PROGRESS`. A waiting client repeats it on the same connection,
  which proves the order. `NOT_COORDINATOR` was rejected by reasoning, because a client that reconnects for each retry would never
  succeed. Nothing precedes the first request of a connection, and refusing all of those would give each consumer an error at each
  reconnection. Such a commit is therefore refused if it lowers the offset, or if a pause or a partition of its node may have
  delayed it, as for a batch without idempotence. The version travels in a field that queries left empty, so no format changes.
- **Test:** `tests/process/consumers/test_delayed_first_commit.py`;
  `DelayedQuery.FirstCommitsOfAConnectionLowerAnOffsetOnlyWhenRepeated`.
- **Cost:** One `ioctl` for each commit, and one retriable error in the cases above. Both the client's node and the coordinator
  need this release.
- **Second fix:** A briefly delayed first commit could still replace a lower one from a backward seek. A client sends no request
  before it connects, and the kernel reports the age of a connection. Versions now follow the coordinator's clock, so the node
  subtracts that age from the connection's first version, and gets one that precedes the request. The same rule as for later commits
  then applies. Only durations are compared, with a margin of an eighth, and the earlier checks stay for a clock that stops.
- **Cost of the second fix:** One retriable error for a first commit on a connection that is older than the member's last commit
  elsewhere, or than the coordinator's leadership.
