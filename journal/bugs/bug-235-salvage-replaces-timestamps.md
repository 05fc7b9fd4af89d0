# Bug 235: salvage into a topic with LogAppendTime replaced the timestamps

An independent test found it on real processes.

## Cause

Salvage checked only the end offset of an existing target.

## Fix

It refuses that setting before the seal.

## Test

`tests/process/salvage/test_salvage_replaces_timestamps.py`.

## Cost

One DescribeConfigs request.
