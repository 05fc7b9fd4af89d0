# Bug 134: salvage could not read a survivor without its checkpoint

An independent test found it: the command said that no replica answers.

## Cause

Such a replica does not run, and its files answered only the repair of a primary.

## Fix

`UnusableReplicaReader` serves salvage from its segments, its intact runs in the checkpoint log, and its WAL entries. It also
serves the copy of an interrupted move between disks. Such a replica cannot store a seal, so it is listed in `unsealed_nodes`; it
cannot vote either. If the durable record is lost, the boot does not keep the WAL entries.

## Test

`tests/process/salvage/test_salvage_without_checkpoint.py`.

## Cost

The node keeps those runs and entries in memory until the replica is replaced.
