# Bug 5208: the purge of a large topic stalls other topics

Open.

- **Found by** an independent test: `topic delete --purge` of 25,000 partitions on three nodes with one shard stalled the appends to another topic for 3.7 to 5.7 s, and ended control sessions.
  With 2,500 partitions the stall was 0.4 s. The creation stalled them for 1 to 3 s.
- **Cause:** `AssignmentFollower::apply_metadata` reconciles every changed group in one iteration of the event loop, on all nodes at once.
- **Proposed fix:** Refuse the topic's clients at once, and close, delete and create its replicas in a paced sweep.
- **Test:** None. The stall is CPU time, which simulated machines do not spend, and a limit on a real duration would depend on the machine's load.
