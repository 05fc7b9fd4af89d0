# Bug 431: each OffsetFetch copied its whole group

- **Found by** an independent test.
- **Symptom:** 500 consumers that each fetched two offsets took 1.1 GiB, and caused view changes.
- **Cause:** The coordinator returned all offsets of the group, and the requesting node selected from them.
- **Fix:** From format 7 the query names the partition indexes. It names no topics, because a node with an outdated topic ID would then miss
  the current topic's offsets. Older formats have no such field, and stay as they were. So do requests for all offsets, and DescribeGroups.
- **Test:** `tests/process/consumers/test_offset_fetch_copies_group.py`.
- **Cost:** None measured.
