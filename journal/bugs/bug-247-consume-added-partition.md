# Bug 247: `consume --follow` never reads an added partition

- **Found by** an independent test.
- **Symptom:** the records of a partition that was added after the start were omitted without an error.
- **Cause:** the partitions were listed once.
- **Fix:** the Metadata request of [bug 229](bug-229-consume-recreated-topic.md) also shows new partitions, which are read from offset 0.
- **Test:** `tests/process/consumers/test_consume_added_partition.py`.
- **Cost:** none beyond that bug's.
