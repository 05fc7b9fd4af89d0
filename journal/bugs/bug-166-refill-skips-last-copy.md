# Bug 166: a returning disk lost the last intact copy of a range

- **Found by** an independent test. No release has it: the fix of [420](bug-420-hard-ceilings.md) caused it.
- **Symptom:** One segment was damaged on nodes 2 and 3. Node 1 booted once without the disk that had the intact copy, and then with it. The second boot
  deleted that copy, and a consumer stopped at 200 of 600 acknowledged records. Release 1.4.0 kept all.
  In a second case, a member had the last copy in unapplied WAL entries, and its own state transfer skipped the range and discarded them.
- **Cause:** The refill on node 1's other disk asked only the other members, counted the range as lost, and skipped it. It then replaced the old member,
  and a boot deletes a replaced replica.
- **Fix:** The skipping is removed. A state transfer waits at damage, as in 1.4.0, so a replica replaces a member only after it has copied every retained record.
- **Rejected without a trial:**
  - Archiving the replaced replica. The cluster would still be healthy while the only copy is on a disk that the operator may discard.
  - Skipping only in the transfer of a lagging member, which is the second case.
- **Test:** `tests/process/damage/test_refill_skips_last_copy.py`.
- **Cost:** If no member has an intact copy of a range, a refill or a state transfer waits until retention or DeleteRecords removes it. That is bug 420 again.
- **Remains:** In the second case, the member keeps its entries and the cluster is unhealthy, but those entries do not repair the others. Only the test's script ran that case.
