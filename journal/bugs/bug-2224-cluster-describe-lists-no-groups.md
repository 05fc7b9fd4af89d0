# Bug 2224: `describe` on the cluster listed no groups

- **Found by** an independent test: `kafka-consumer-groups.sh --list` printed nothing and exited with 0 for a user with DESCRIBE on the cluster. Kafka lists every group.
- **Cause:** ListGroups checked only the right on each group.
- **Fix:** `can_list_group` also accepts `describe` on the cluster. Unlike in Kafka, a denial of `describe` on a group still hides it, because a denial overrides every grant.
  The default rights of a client without SASL do not count, so it sees no restricted group that it did not see before.
- **Cost:** A user who has that grant now sees the names and states of all groups.
- **Test:** `test_describe_on_the_cluster_lists_each_group_that_is_not_denied`.
