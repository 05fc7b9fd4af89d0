# Bug 241: five small wrong answers

- **Found by** an independent test.
- **Symptom:** An abandoned AlterClientQuotas replaced a later quota. `partition move --from 99` exited with 0. DescribeGroups
  omitted a member during a rebalance. Metadata reported DESCRIBE on the cluster for a user without rights. A second `group
  delete` replaced the copy of the first.
- **Cause:** Quotas had no fence. `from` was not looked up. A join was replicated only with a change of phase. The operation was a
  constant. A group has one copy.
- **Fix:** Quotas use the fence of [bug 102](bug-102-abandoned-admin-request.md). `from` must be a registered node. DescribeGroups
  replicates the group if it has more members than the stored one; doing that at each join would be quadratic. Metadata asks for
  the right.
- **Second fix:** A deletion that would replace a copied offset first commits the old copy to a hidden group of its own, for a day.
  `group undelete` says so, and restores it with `--earlier`. A repeated `group undelete` that goes back by itself was rejected by
  reasoning: a retry after a timeout would restore other offsets than the first attempt.
- **Test:** `tests/process/topics/test_small_wrong_answers.py`.
- **Cost:** Earlier copies count towards the limit of 20,000. No format changes: release 1.4.0 hides and expires them like any copy.
