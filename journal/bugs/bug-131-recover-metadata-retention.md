# Bug 131: recover-metadata shortened a retention at once

An independent test found it: 0 of 100 records remained one second after the command.

## Cause

The merge copied a topic's settings without the delay that `topic alter` adds.

## Fix

It keeps the longer enforced limit of the two histories for `record_deletion_delay`, and prints the change. [Bug
130](bug-130-recover-metadata-deletes-topic.md) has the same rule for deletions.

## Test

`RecoveredMetadata.ShorterRetentionCanBeUndone`.

## Cost

None beyond the delay.
