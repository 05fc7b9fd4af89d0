# Bug 113: the witness vouched for a block image from before a run of 1.2.4

The [review of the proof of freshness](../measurements/old-disk-check.md) found it. Stop a node, take a block image, start 1.2.4 without `node upgrade`,
append, restore the image and start a later release without a reboot. Beside a lagging member, the node reused offsets.

## Cause

Release 1.2.4 does not update the witness, and a block image reproduces the positions and the change times that the witness has.

## Fix

A restore of a block device needs an unmount. The witness now holds an ID of the mount, and is no proof in another mount while the
format floor is below 4. From 4 on, every release that opens the directory updates the witness.

[The first design](../design/freshness-witness.md) rejected this because containers and systemd sandboxes mount at each start. The ID is therefore
not that of the mount point. ext4 and XFS create a sysfs directory when they open a device, and its inode number is the ID. Bind mounts
share it. Without that directory, the ID is the unique mount ID of Linux 6.8. File systems that may roll back while mounted, such as ZFS, have none.

## Test

`tests/process/restore/test_witness_after_older_release.py` reused an offset in 3 of 3 runs without the fix. It also checks that a bind mount keeps the
proof, and so does a remount after a finalize. Only ext4 was tested.

## Cost

Below format 4, these count as a reboot: a remount, a stop of 1.3.0 or 1.4.0 before the first start of this release, and every restart
on a file system without an ID. A takeover does not. No format changes.
