# Bug 5208: creating or purging a large topic stalls other topics

- **Found by** an independent test. `topic delete --purge` of 25,000 partitions on three nodes stalled appends to another topic for 3.7 to 5.7 s, and ended control sessions. The creation stalled them for 1 to 3 s.
- **Cause:** the metadata change started every deletion or founding at once. Each later stage, such as closing the segments, destroying the replica or opening it, then ran for all of them in one iteration.
- **Fix:** `ReplicaSet` has a window of 128 creations, and one of 128 deletions, because a deletion may have to free the space for a creation. A step beyond it is planned again, with the metadata of that time, when another has ended.
  A replica that waits for its purge admits no request. A waiting founder has a slot, so that no second directory founds it.
- **A mistake that reading found:** my first version deferred every founding. A shard whose disk may have been rolled back gets its founding proof right after it has started the founders that the metadata names, so a deferred
  one would have counted as fresh. Only a founding that is proven already waits now. The first boot of a node on a restored disk therefore still founds all its missing replicas at once.
- **Test:** `BackgroundWork.CreatesAndPurgesLargeTopicInSteps`. The tester's script had a longest stall of 0.22 s, with 0.14 s of CPU time, in one run on a shared machine.
- **What remains:** the metadata change still visits each of the topic's replicas in one iteration, for about 5 us, because they must refuse clients from then on.
- **Cost:** none was seen. Creating 100,000 partitions on 30 nodes took 20 s.
