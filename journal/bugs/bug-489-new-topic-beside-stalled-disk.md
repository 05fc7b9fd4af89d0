# Bug 489: a stalled disk hides new topics, and blocks the reuse of a name (open)

- **Found by** an independent test.
- **Symptom:** While one disk of three was stalled, 6 of 12 new librdkafka producers appended nothing to a topic that was created meanwhile. Once offsets had been
  committed, a name that was deleted during the stall could not be used again until it ended.
  An independent test found that commits through that node for added partitions get `COORDINATOR_LOAD_IN_PROGRESS`.
- **Cause:** The node applies no metadata that it cannot store ([bug 321](bug-321-stalled-disk-keeps-old-metadata.md)). It answers `LEADER_NOT_AVAILABLE` for the new topic, and
  a client that knows no leader keeps asking it. By reading, it also keeps its idle coordinator partitions, whose primaries must confirm a deletion.
- **Fix:** None was attempted. The node could describe new topics from the unstored metadata, and hand over its primaries.
- **Test:** `StalledDisk.NodeDescribesNewTopic`, an expected failure, for the new topic.
