# Bug 120: a machine that resumes from a snapshot with its memory loses records

It was a documented limit, and `SnapshotWithMemory.ResumedMachineReusesNoOffset` shows it. **It is open, because no fix exists that still tolerates one failed member.**

## Proof

A group has the members A, B and C. C is cut off from the start, and is reconnected at the end. Nothing else reaches A in between.

| Run | Events |
|---|---|
| 1 | A is paused at time t. B fails for good. A resumes. |
| 2 | A snapshot of A is taken at time t. A and B acknowledge a record. B fails for good. A resumes from the snapshot. |

At the end, the disks, the memory and the clocks of A and C are equal in both runs, so they act alike. In run 1, only B has failed and
no disk is old, so they must serve. In run 2, that reuses the record's offset. The record had to be acknowledged, because a snapshot is invisible
to its machine and only C was absent. Waiting for all three members at either point would stop the group at each failure of one.

## Evidence from outside the group

None of these was built.

| Source | Why it is no fix |
|---|---|
| A jump of the clock | Run 1 has the same jump, and a guest can run before its clock is corrected. |
| The hypervisor's VM generation ID | Linux's `vmgenid` driver does not export it. Some versions send a uevent, after the process may have voted. Not every hypervisor has one. |
| The control group or another node | One that heard a later position already stops A. Telling one before each acknowledgement is a quorum of three, and a cluster of three nodes has no such node. |
| The producer | It need not return. |
| The mount ID of [bug 113](bug-113-witness-after-older-release.md) | It would make the test pass, which imitates the snapshot with a block image and a copy of the witness. A real snapshot includes the kernel's mounts. |

Booting the machine from the snapshot's disk, without its memory, is safe.
