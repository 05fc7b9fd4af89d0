# Bug 246: the mirror omits groups of other protocol types

- **Found by** an independent test.
- **Symptom:** the commits of a group with the protocol type `fleet` were not copied, with status 0.
- **Cause:** `rd_kafka_ListConsumerGroups` drops those groups.
- **Fix:** the result of `rd_kafka_list_groups` is added.
- **Test:** `tests/process/mirror/test_mirror_progress.py::test_copies_commits_of_other_protocol_types`.
- **Cost:** a second ListGroups and a DescribeGroups to each broker in each `--sync-interval`, unless `--group` is given.
