# Bug 242: OffsetFetch for all topics omits offsets on a node with old metadata

- **Found by** an independent test.
- **Symptom:** A node that had missed a topic and booted without a control quorum answered with no offsets and no error.
- **Cause:** The topics that the node did not know were dropped before the check for missing topics.
- **Fix:** Without current metadata, an offset of an unknown topic that the coordinator has not marked as deleted gives
  `COORDINATOR_LOAD_IN_PROGRESS`.
- **Test:** `tests/process/topics/test_boot_with_old_metadata.py`.
- **Cost:** None known.
