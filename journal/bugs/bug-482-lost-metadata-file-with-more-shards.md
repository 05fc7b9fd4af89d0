# Bug 482: without its metadata file, a node with more shards than a peer did not reach it

- **Found by** the simulator, in seeds 1081112, 2044541 and 2051903 at `356e3235`.
- **Symptom:** While the control group had no quorum, the groups of the node's second shard lacked its vote.
- **Cause:** The fix of [bug 478](bug-478-lost-metadata-file.md) lets a shard learn an address from the heartbeats that it receives.
  A peer with one shard sends those only to shard 0.
- **Fix:** A shard passes an address that it has learned to the others.
- **Test:** `tests/process/damage/test_lost_metadata_file_with_more_shards.py`. The three seeds pass at that commit if only
  this fix is added, and takes effect 20 s after their faults.
- **Cost:** None known.
