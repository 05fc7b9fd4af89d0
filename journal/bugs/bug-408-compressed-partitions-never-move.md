# Bug 408: compressed partitions never moved to an added disk

An independent test found it: appends were refused beside an empty disk.

## Cause

The balancer compared the size of the uncompressed records with the available space.

## Fix

It measures the segment files of each partition that seems too large, on the disk's worker thread, and uses the result in its next
search.

## Test

`tests/process/disks/test_compressed_partitions_never_move.py`.

## Cost

One listing of each such partition every 1.5 s while the disks are unbalanced.
