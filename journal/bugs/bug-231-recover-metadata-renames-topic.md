# Bug 231: recover-metadata renamed a topic whose name nothing took

An independent test found it on real processes.

## Cause

The search for conflicts included the copy's topics that the merge discards.

## Fix

It runs on the merged definitions.

## Test

`tests/process/restore/test_recover_metadata_renames_topic.py`.

## Cost

None.
