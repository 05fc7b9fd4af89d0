# Bug 4920: a lower `retention.bytes` frees nothing if the rest of the segment cannot be copied

- **Found by** a run that filled four disks of 300 to 500 MiB and lowered `retention.bytes` to 14 MiB. One node had 6 MiB available and then none. It logged
  `event=segment_trim_postponed` and stayed full until the run ended, 100 s later, with nine partitions degraded.
- **Symptom:** the records expire, and `topic alter` prints their size, but the files stay. If a majority is in this state, appends stay refused.
- **Cause:** `SegmentTrimmer` copies the retained rest of the first segment, and starts only with twice that size available. A full disk has less than
  `min_free_space`. With the defaults, that affects a partition that has no whole segment to delete and keeps more than about 128 MiB of its first one.
- **Options, none tried:** requiring the size only once narrows the range and does not close it. Punching a hole into the prefix needs no space, but a reader
  that rebuilds the index, in 1.5.0 too, would take the hole for damage.
- **Test:** `FullDisks.RetentionAboveTheAvailableSpaceFreesASingleSegment` is an expected failure. Its neighbor passes with a lower limit.
