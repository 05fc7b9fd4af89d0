# Bug 236: storage check reported damage on a healthy running node

An independent test found it in about 37% of the checks under plain appends.

## Cause

The command read the records, the checkpoints and the WAL at different times.

## Fix

It tests the lock first. For a directory in use it gives only the verdict on versions, with `is_in_use: true`, and says that it
did not look for damage.

## Test

`tests/process/damage/test_storage_check_of_running_node.py`. The false findings are a race, so without the fix the test is certain to fail only on
`is_in_use`.

## Cost

A check for damage needs a stopped node.
