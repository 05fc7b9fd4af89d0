# Bug 4920: a lower `retention.bytes` frees nothing if the rest of the segment cannot be copied

- **Found by** a run that filled four disks of 300 to 500 MiB and lowered `retention.bytes` to 14 MiB. One node had 6 MiB available and then none. It logged
  `event=segment_trim_postponed` and stayed full until the run ended, 100 s later, with nine partitions degraded.
- **Symptom:** the records expire, and `topic alter` prints their size, but the files stay. If a majority is in this state, appends stay refused.
- **Cause:** `SegmentTrimmer` copies the retained rest of the first segment, and starts only with twice that size available. A full disk has less than
  `min_free_space`. With the defaults, that affects a partition that has no whole segment to delete and keeps more than about 128 MiB of its first one.
- **Options:** requiring the size only once narrows the range and does not close it. Moving the tail of the file into new segments, piece by piece, needs a
  checkpoint for each piece and a boot that accepts overlapping files; it was not built. A hole was first rejected, because a reader that rebuilds the index
  would take it for damage. That guess holds only for layouts 1 and 2: in the block layout a rebuild skips damage, and damage below the start is ignored.
- **Fix:** if the copy does not fit, the trimmer punches a hole up to the block that holds the durable start. The job first verifies that block, because a repair
  can have moved it. The file's format is unchanged. A later trim with enough space replaces the file.
- **Open:** segments of layouts 1 and 2, and files with a second hard link, which a hole would damage too.
- **Tests:** `FullDisks.RetentionAboveTheAvailableSpaceFreesASingleSegment`, which was the expected failure, and `...FreesASegmentWithoutBlocks` for the rest.
