# Bug 241: five small wrong answers

- **Found by** the `review` tester.
- **Symptom:** An abandoned AlterClientQuotas replaced a later quota. `partition move --from 99` exited with 0. DescribeGroups
  omitted a member during a rebalance. Metadata reported DESCRIBE on the cluster for a user without rights. A second `group
  delete` replaced the copy of the first.
- **Cause:** Quotas had no fence. `from` was not looked up. A join was replicated only with a change of phase. The operation was a
  constant. A group has one copy.
- **Fix:** Quotas use the fence of [bug 102](bug-102-abandoned-admin-request.md). `from` must be a registered node. DescribeGroups
  replicates the group if it has more members than the stored one; doing that at each join would be quadratic. Metadata asks for
  the right.
- **Test:** `tests/regressions/test_241_small_wrong_answers.py`.
- **Cost:** None known.
- **What remains:** A second deletion within the day still replaces the copied offsets of the same partitions. No fix was tried.
