# Bug 4254: copies of range files can make a nearly full disk full

- **Status:** open, without a scripted test. The fix of [4201](bug-4201-transfer-needs-second-copy.md) has caused it.
- **Found by** the simulator: `--seed 368 --small-disks` at `14d1554a`. One of about 200 seeds with a compacted topic fails, and none did in 1.6.0.
- **Cause:** not traced. A member that has lacked space for 15 s may use the reserve of a full disk, which is the first suspect. [The design](../design/range-inventory.md) has the limits that were tried.
