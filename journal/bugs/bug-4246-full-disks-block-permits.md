# Bug 4246: one full disk on each node blocked every restart permit, and so `node add-disk`

- **Found by** an independent test of the fix of 2218. No release has it.
- **Cause:** a member with any full disk did not count, but the exception for a group without space counted only nodes whose disks were all full.
- **Fix:** both use `has_full_disk`.
- **Test:** `RestartSafety.GroupWithOneFullDiskOnEachNodeRestartsOneNodeAtATime`.
- **Limit:** reports do not say which groups are on a full disk. If half of a group's nodes have one, its members count as in 1.6.0.
