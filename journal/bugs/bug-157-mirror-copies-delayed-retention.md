# Bug 157: a shorter retention that the source undid still empties the backup

- **Found by** an independent test.
- **Symptom:** `retention.ms=30` was set on the source by mistake, a mirror ran, and the old value was restored within the delay. The target applied
  the limit after its own delay, and deleted all 10,000 records. The next run exited with 0.
- **Cause:** DescribeConfigs reports the requested limit, and not the one that the partitions enforce.
- **Fix:** during the delay, the limit has a second synonym, `vrlog.enforced.value`, and the mirror copies that. Each session also names a topic of
  which the target has deleted records that the source retains.
- **Rejected:** to report the old limit as the value, because Kafka's tools read back what they have set. A key of its own, because a tool that passes all
  described keys to AlterConfigs could then not undo the change. To infer the delay from the source's start offset, which shows nothing while all records are
  within the limit. To fail when the target retains less, since `--config` and `retention.bytes` cause that on purpose.
- **Test:** `tests/process/mirror/test_mirror_copies_delayed_retention.py`.
- **Cost:** the target shortens its retention one delay later. A source or a mirror of 1.4.0 behaves as before, since such a source reveals the delay only
  to its admin API.
