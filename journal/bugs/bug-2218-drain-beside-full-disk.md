# Bug 2218: a drain counts a member with a full disk

- **Found by** an independent test.
- **Symptom:** `node drain` printed "safe to restart" and the probe was 200. After the stop, appends failed for lack of space.
- **Cause:** a full member stays in sync until the next append, and only `cluster status` knew of full and stalled disks.
- **Fix:** the [one rule](../design/restart-safety.md) counts no member with a full or stalled disk.
- **Test:** `RestartSafety.FullMemberIsNoSpare`, `MemberWithOneFullOrStalledDiskIsNoSpare` and `Readiness.CountsNoMemberWithAFullDisk`.
- **Cost:** a roll waits at the peers of a node with a full disk, even if that is only one of its several disks.
