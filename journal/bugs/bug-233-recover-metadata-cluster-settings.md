# Bug 233: recover-metadata undid cluster alter

An independent test found it on real processes.

## Cause

The merge kept all restored settings of `__control`, which include those of the cluster.

## Fix

It takes the cluster settings from the copy, and prints each change.

## Test

`tests/process/restore/test_recover_metadata_cluster_settings.py`.

## Cost

None.
