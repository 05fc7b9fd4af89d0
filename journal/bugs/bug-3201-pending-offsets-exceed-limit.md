# Bug 3201: the offsets of open transactions counted toward no limit

- **Found by:** an independent test.
- **Symptom:** 1,300 producers each left 1 MB of offsets open. No request was refused, and the node grew from 59 to 1,343 MiB.
- **Cause:** The limits of a coordinator partition counted only stored groups. Transactions that were admitted below them could also all commit beyond them, and the
  participants of up to 100,000 IDs had no common limit either.
- **Fix:** The rows with pending offsets, and the records of the IDs, each have a limit of a quarter of the partition's 1 GiB. Pending offsets count toward that
  1 GiB, and the groups that they would create toward the 20,000. An open transaction can always end.
- **Rejected:** Only adding the pending size to the existing check. That check admits every offset of a partition that the group already has, so one commit would have bypassed it.
- **Tests:** `TransactionLimits.*`, `Transactions.GroupsOfOpenTransactionsCountTowardTheGroupLimit`.
- **Cost:** A client that fills a limit blocks that request for the other producers of the coordinator partition, until its transactions end or time out. The limits count encoded bytes
  of the applied state; the memory for small rows is several times that.
