# Bug 478: a node without its metadata file votes only on its first shard

- **Found by** the simulator, in a seed that damaged `metadata.frame` while the control group had no quorum.
- **Symptom:** The groups of the node's other shards lacked its vote until the control group returned.
- **Cause:** Only shard 0 learned a peer's address from its connections. The others took it from the metadata, and logged `the node has no known address`.
- **Fix:** Every shard remembers the address of a peer that sends heartbeats and that its metadata lacks.
- **Test:** `tests/process/damage/test_lost_metadata_file.py`.
- **Cost:** None known.
