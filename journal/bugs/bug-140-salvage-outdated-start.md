# Bug 140: salvage started at a lagging survivor's start offset

An independent test found it: 900 undeleted records were not copied, and nothing was reported.

## Cause

The command took the highest start offset of any survivor, but `undelete-records` lowers it.

## Fix

It takes that of the survivor with the most recent log.

## Test

`tests/process/salvage/test_salvage_outdated_start.py`.

## Cost

None.
