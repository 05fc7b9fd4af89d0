# Bug 173: a running node acknowledges appends into a deleted WAL

- **Found by** an independent test.
- **Symptom:** `shard-0/wal` was deleted below each running node in turn, and the cluster stayed healthy. After a kill of all nodes, 3 of 103
  acknowledged records remained.
- **Cause:** The scrubber only moved the tail past the damage. The writer kept its descriptor, whose inode the exit of the process freed.
- **Fix:** Each pass of the scrubber compares the file at the path with the identity of the open WAL. If it is missing or another one, the shard checkpoints
  its applied entries and then fails its disk. The next boot treats the WAL as after a deletion below a stopped node.
- **Test:** `tests/process/damage/test_deleted_wal.py`.
- **Cost:** One `open` for each shard and pass. A node with one disk exits, also if its data directory was renamed while it ran.
- **Second fix:** Before it reports entries as durable, the shard reads the link count of its open WAL with one `statx`. At 0 it reports none any more, and takes
  the same path. The writer itself continues, because the checkpoints of that path wait for WAL positions. `statx` asks for no times, so that it dirties no inode. Its cost in an append was not measured.
- **Left to the scrubber:** A WAL that is renamed away keeps its link and its bytes. A deleted `end-position` returns only at a boot, and holds no record.
