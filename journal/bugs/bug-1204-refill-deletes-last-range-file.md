# Bug 1204: a refill deletes the last readable range file

- **Found by** an independent test of 1.6.0.
- **Symptom:** a replica without its checkpoint was found redundant and deleted, although the others had damage in a file that it
  had intact.
- **Cause:** the comparison started at the primary's first segment, and such a replica served no range file.
- **Fix:** `UnusableRanges` has the primary read each of its files for offsets that the directory can have. While one fails and
  the directory has it, the replica stays and supplies it. If the directory has only a damaged copy or the predecessors, it is
  archived.
- **Test:** `LastCompactedCopy.OnAReplicaWithoutItsCheckpointRepairsTheOthers` and
  `InTheSegmentsOfAReplicaWithoutItsCheckpointIsArchived`.
- **Cost:** such a refill starts after the primary has read the partition's range files once.
