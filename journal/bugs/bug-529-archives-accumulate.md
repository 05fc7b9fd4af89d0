# Bug 529: archives accumulate when failed disks return (open)

- **Found by** an independent test, on a node with two disks.
- **Symptom:** Disk use grows with the returns of a failed disk, until an operator deletes the [archives](../../docs/operating/forks.md#archives).
- **Cause:** The returning disk has replicas that were refilled on another. `find_superseded_replicas` archives each one unless it can show that
  it was replaced or is an empty learner. Nothing deletes an archive.
- **Fix:** None. An archive may be the last copy of acknowledged records, so no limit of age or size is safe. Comparing the records with the
  group's before archiving them could avoid some archives, and was not tried.
- **Test:** `Volumes.RepeatedReturnsLeaveNoArchive`, an expected failure. The disk returns during each refill, and each learner that had begun to copy becomes an archive.
