# Bug 173: a running node acknowledges appends into a deleted WAL (open until the next scrub)

- **Found by** the `quorum` tester.
- **Symptom:** `shard-0/wal` was deleted below each running node in turn, and the cluster stayed healthy. After a kill of all nodes, 3 of 103
  acknowledged records remained.
- **Cause:** The scrubber only moved the tail past the damage. The writer kept its descriptor, whose inode the exit of the process freed.
- **Fix:** Each pass of the scrubber compares the file at the path with the identity of the open WAL. If it is missing or another one, the shard checkpoints
  its applied entries and then fails its disk. The next boot treats the WAL as after a deletion below a stopped node.
- **Test:** `tests/process/damage/test_deleted_wal.py`.
- **Cost:** One `open` for each shard and pass. A node with one disk exits, also if its data directory was renamed while it ran.
- **Open:** Until that pass and its checkpoints, the node acknowledges into the deleted file (`test_no_acknowledgement_before_next_scrub`). A check each second
  would shorten that time, and only one for each write would end it. Neither was tried, for lack of time. A deleted `end-position` returns only at a boot.
