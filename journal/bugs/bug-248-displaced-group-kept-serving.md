# Bug 248: a group that recover-metadata displaced could take its partition back

- **Found by** `test_partition_that_both_histories_added_is_reported`, in one run of many.
- **Symptom:** Both histories had added partition 1, on nodes 4 and 1. After the merge both nodes were its primary, the cluster was
  "healthy", and a move never ended.
- **Cause:** Only the assignment said which group had lost, and a later membership epoch outranks it. By the log, node 1 learned the other
  group's higher leader epoch before the merged metadata, and started membership epochs to pass it. The merge also preferred the copy's
  group if the restore had erased its majority.
- **Fix:** The merge lists the incarnations of the displaced group in a hidden setting of the topic. The control primary ignores their
  reports, and they stop as at a fork, until `resolve-forks` archives them. The kept group skips 10,000 leader epochs from format 4. The
  copy's group stays only if a majority of it still follows that history.
- **Test:** `tests/process/restore/test_displaced_group_keeps_serving.py`.
- **Second case:** An independent test restored the former members of a partition that had moved. They served again, and after the merge
  nodes kept naming their primary. Such a group is displaced too, if the control primary has had a report from it.
- **Cost:** The cluster is unhealthy until `resolve-forks`, and the setting keeps 21 bytes for each displaced replica. Bug 114 has the
  groups that are not marked.
