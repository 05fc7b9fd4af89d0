# Bug 227: ListGroups omits groups after a pause of their coordinator

- **Found by** an independent test.
- **Symptom:** The mirror exited with status 0 after 14 or 19 of 24 groups.
- **Cause:** A client asks each broker for the groups that it leads. The others answered before the view change, and the paused
  node after it.
- **Fix:** For 2 s after a pause in which it lost a coordinator partition, a node answers `COORDINATOR_LOAD_IN_PROGRESS`.
- **Second fix:** A handover between two answers still omitted groups. A partition is now listed by its first replica that Metadata
  advertises, which forwards the query to the primary. That choice does not depend on who leads. That alone made the original script
  fail again in 1 of 65 runs, when a paused node returned, so a substitute also lists a partition until it has handed it back.
- **Test:** `tests/process/consumers/test_list_groups_during_failover.py`.
- **Cost:** While some nodes avoid a slow or silent one that a client still asks, and just after a node has returned, its groups
  can be listed twice.
- **What remains, and why no fix is possible:** Groups are omitted if a node returns, or a coordinator partition moves, after the
  client has read the list of brokers. The request does not say which brokers the client asks. The substitute of a returned node
  gets the same request from a client that also asks that node, and from one that does not. It must either repeat the groups for
  the first or omit them for the second, and an error only postpones that choice, because clients repeat the request at the same broker.
