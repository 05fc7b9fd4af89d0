# Bug 127: a change of shard_count hid a restore

An independent test found it: three members returned to a snapshot and booted with another `shard_count`. They served at once,
without 200 of 210 acknowledged records.

## Cause

A new WAL starts at `wal_size`, to which the old position is added. The node registered with the positions after the change, so
the control group saw no decrease. A new disk had the same effect, because the positions of all disks are summed.

## Fix

A boot without proof that will raise its positions first stores them in `boot-positions.frame`. The node registers with those, in
this and any later process, and reports no others until it is registered and the file is durably removed. Peers get the positions
that the process found. The file also holds a checksum of the metadata file, so it is void once 1.4.0, which ignores it, has
registered.

My first version summed disks whose change was complete with disks whose change was not. The simulator showed a false restore in 2
of 600 seeds. Only the shards that all disks have are compared now. New WALs that continue the old positions were rejected on
paper: the positions of removed shards are then never checked.

A later seed showed another false restore: the stored positions included a disk that the next boot lacked. The checksum
therefore includes the DiskId (`BootPositionsTest.AreVoidForAnotherDiskIdOrMetadata`).

## Test

`tests/process/restore/test_boot_change_hides_restore.py` covers more shards, fewer shards and a new disk, each with and without a restore, and with
a restart before the registration.

## Cost

One node file in such a boot. If the disk has no space for it, only that process has the earlier positions.
