# Bug 5997: a node that stops before its replicas start uses freed memory at its exit

- **Found by** the simulator: seeds 5093453 and 5116041 end with a segmentation fault in some runs. `valgrind --undef-value-errors=no` shows the first one's access.
- **Trigger:** a node releases its storage after the boot has opened its replicas, and before the first `apply_metadata` starts them.
- **Cause:** `ReplicaSet::close_replicas` skips the slots in `kOpened`, so `take_closed_objects` moves their replicas to `Shard::released_objects_`.
  They outlive their `SegmentCache`, which their destructors update.
- **Effect, by reading:** the process can crash in its destructors after SIGTERM, when its storage is already closed. A takeover runs no destructor.
- **Fix:** `take_closed_objects` first resets each slot's `replica`.
- **Test:** none that is scripted. Three scenarios that stopped a node without metadata did not reach the access. With the fix, both seeds and 5152812 pass under valgrind.
