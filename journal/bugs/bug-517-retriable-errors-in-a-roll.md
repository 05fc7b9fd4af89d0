# Bug 517: a roll gives DeleteRecords and idle producers a retriable error

- **Found by** an independent test.
- **Symptom:** 7 of 4,221 deletions got NOT_LEADER_OR_FOLLOWER, and 4 or 5 sends of 12 default kafka-python producers failed in each roll.
  1.4.0 has neither.
- **Cause:** the fixes of bugs 144 and 202 refuse what they cannot prove to be in order, also in a planned handover.
- **Fix:** A former primary waits for the outcome of a proposed deletion, as it does for an append. From format 7, the check of
  [bug 204](bug-204-two-connections-order.md) replaces the thresholds for idle and throttled producers. That check refuses a producer
  that changes its node, so Metadata names a preferred primary from its upgrade permit until its leadership returns (`UpgradeTracker`).
- **Test:** `tests/process/producers/test_delete_records_in_a_roll.py` and `tests/process/producers/test_plain_producer_in_a_roll.py`.
- **Cost:** `node upgrade` waits until all nodes can know of its permit: 50 ms plus 1 ms for each node, or two control heartbeats from 128 nodes.
- **Open below format 7:** An idle producer still gets the error, because its batch looks like one that an outage has delayed.
- **Settings of the test:** It raises `failure_timeout` to 3 s and `slow_node_threshold` to 10 s. On a loaded machine a real stall causes a view change or a
  handover, which moves leaders by design. So it does not show a stall below 3 s in a roll.
