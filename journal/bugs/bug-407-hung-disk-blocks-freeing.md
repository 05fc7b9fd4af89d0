# Bug 407: a hung disk stopped the freeing of deleted segments on other disks

An independent test found it: the healthy disk filled with 123 MiB of deleted segments.

## Cause

One thread truncated the unlinked files of all disks.

## Fix

Each device has its own thread and rate.

## Test

`tests/process/disks/test_hung_disk_blocks_freeing.py`.

## Cost

One thread for each disk that has freed a large file.
