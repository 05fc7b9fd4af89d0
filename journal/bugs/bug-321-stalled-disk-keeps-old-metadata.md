# Bug 321: a node with a stalled disk ignores revocations and describes old topics

- **Found by** an independent test.
- **Symptom:** For the whole stall, deleted, revoked and denied users logged in, read and appended through that node, and new users could not log in. It also
  returned old partition counts, settings and quotas without an error.
- **Cause:** A node applies a change of users or topics only after it has stored the metadata file. Its Kafka server then acted as if it were cut off.
- **Fix:** If a write of that file has not completed after one heartbeat interval, the Kafka server gets the unstored metadata, and takes users, quotas and added partitions from it.
  A topic that was deleted or renamed gets `LEADER_NOT_AVAILABLE`, and DescribeConfigs `REQUEST_TIMED_OUT`. Replicas and routing still follow only stored metadata.
- **First attempt:** A grown topic got that error too. An independent test showed that 4 of 12 new producers then waited for the whole stall.
- **Test:** `tests/process/disks/test_stalled_disk_keeps_old_metadata.py`.
- **Cost:** One copy of the metadata for each heartbeat that brings a change during a stall.
- **Limit:** A change takes up to two heartbeat intervals, 1 s, to apply there. Topics that are created during the stall are [bug 489](bug-489-new-topic-beside-stalled-disk.md).
