# Bug 504: salvage stopped at a record above a lowered max.message.bytes

An independent test found it on real processes.

## Cause

The new topic got the source's present limit before the copy.

## Fix

It has a limit of 8 MiB during the copy, and the source's afterwards. A record above 8 MiB whose limit was lowered still needs a
target that the operator creates.

## Test

`tests/process/salvage/test_salvage_large_record.py`.

## Cost

A user who may create but not alter the topic gets a warning, and the higher limit stays.
