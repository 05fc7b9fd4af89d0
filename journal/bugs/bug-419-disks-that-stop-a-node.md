# Bug 419: disks that stop a node

**Partly fixed.** It was found by reading the documented limits, and has three cases.

**A hung disk blocked the boot,** which writes to every listed disk on the main thread. The process now first syncs an unnamed file on each disk, on a thread
of its own. A disk that has not answered `disk_failure_timeout` after another one has counts as failed. The test is
`tests/process/disks/test_boot_with_hung_disk.py`. The cost is one sync for each disk and boot. A disk that begins to hang after this probe still blocks the boot, and the preflight of `node upgrade` reads every disk.

An independent test found that the check of optional mounts read the first disk before the probe. It now follows it (`tests/process/disks/test_boot_with_hung_reads.py`).

**A hung target of a move** can stall the source's other replicas until `disk_failure_timeout`, because the closed replica's entries hold their space in the
WAL. This is open, and no fix was tried. `ReplicaMove` could cancel its step `kWritingTarget` once that WAL is nearly full. But under
load that would also cancel every move to a healthy target, and the later step `kActivatingTarget` cannot be cancelled at all.

**A full volume with snapshots** makes even an overwrite need space. No write can then become durable, so waiting is the only correct answer.
