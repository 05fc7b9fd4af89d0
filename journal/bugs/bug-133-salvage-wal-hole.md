# Bug 133: salvage copied nothing beside one damaged WAL entry

An independent test found it: 0 of 100 records, with status 0 and no missing range.

## Cause

A replica puts no entry in its log until the whole chain is present, and salvage read only the log.

## Fix

`StagedEntries::list_branch` follows the chain from its head and continues below each hole. The replica serves those entries, and
answers a hole with the end of its offsets. The command takes a hole's records from another survivor of the same view if it can.
An archive gets those entries too.

Below two adjacent lost entries no checksum links the chain, so an entry of an earlier view can be an abandoned one. Like all
unapplied entries, it is reported as perhaps never acknowledged.

## Test

`tests/process/salvage/test_salvage_wal_hole.py`.

## Cost

None in normal operation. A survivor that runs 1.4.0 answers as before.
