# An independent check of the proof of freshness

## What is promised

With default settings and before any finalize, one old disk in a group loses, changes and forks no acknowledged record,
committed offset or topic. A group without proof waits and names the way out. Process restarts, the power loss of a rack
or of the site, a topic creation beside a dead node and the reboot of a one-node cluster need no operator.

## Defects

Reading the code suggested all but the third, and scripted sequences on real processes confirmed all but the fifth. The random
campaign found none: it has no sole control member, no second damaged disk, no clone and no rollback of the release.

| Sequence | Result | Fix |
|---|---|---|
| Copy the disk of a sole control member. Grow the control group and a partition to three members. Restore, reboot, and start that node alone. | It registered with itself and acknowledged reused offsets. | It asks every node in its metadata, and its seeds if they outnumber those. |
| Of five members, one has an old disk, one a zeroed WAL, and two lag. | The damaged log counted as the fourth vote, and a record vanished. | Only a torn write counts. The vote says so in `has_holes`, as format 1 has no free field. |
| Copy a disk to another machine and append there. Restart or resume the original beside a lagging member. | The original's witness was intact, and it acknowledged reused offsets. | The process ID holds the metadata version at boot. Peers refuse a process that predates its disk's registration at another address. They also drop its votes, which had bypassed the check for a retired disk. |
| Stop, take a block image, roll back to 1.2.4, append, restore, and start this release without a reboot. | The witness matched again. | The rollback deletes the witness. |
| The same with `cp -a`, after a kill inside a write of the record table. | The witness had no change times to compare. | A copy must then have equal change and modification times. |

For the third, two simpler rules were rejected. Refusing each unregistered process at a new address deadlocks a cluster
whose addresses all change. Dropping the condition on the address takes a crash just after a registration for a restore.
A copy that takes over the original's address is therefore still not told from it, nor is one whose registration the
lagging member had not stored. Closing that needs each member to store its peers' boots before it reports to them.

These sequences forked nothing: a takeover from a 1.2.4 process on an old disk, a 1.2.4 process between a file backup and
its restore, and a restore of all three members to before a move.

## The campaign

`faults.old_disk_campaign` ran on one shared machine with loop devices, under 800 records a second from stock clients.
The first four runs preceded the fixes, and only seed 12 had all of them. Release 1.2.4 forks in the first round.

| Seed | Nodes; members | Settings | Rounds | Acknowledged records | Moves | Attestations | Violations |
|---|---|---|---|---|---|---|---|
| 1 | 3; 3 | Default | 20 | 167,716 | | 7 | 0 |
| 2 | 3; 3 | Frequent checkpoints | 20 | 117,829 | | 2 | 0 |
| 3 | 5; 5 | Default | 20 | 168,661 | 22 | 6 | 0 |
| 4 | 4; 3 | Frequent checkpoints | 20 | 191,678 | 43 | 9 | 0 |
| 11 | 3; 3 | Default, rolled from 1.2.4, format 3 | 40 | 238,303 | | 1 | 0 |
| 12 | 3; 3 | Frequent checkpoints | 35 | 252,917 | | 7 | 0 |
| 13 | 6; 5 | Frequent checkpoints | 35 | 298,952 | 77 | 10 | 0 |
| 14 | 6; 3 | Default | 35 | 328,095 | 81 | 8 | 0 |
| 21 | 5; 5 | Default | 20 | 162,998 | 35 | 1 | 0 |
| 22 | 3; 3 | Default | 25 | 187,181 | | 5 | 0 |

Seed 12 first stopped in round 17, because the harness polled a node that was restarting after it had learned of its rollback,
and then in round 23, because a build replaced the command-line binary.

An attestation is needed when another member lost power in the same round, and the restored node is no longer a member of some
group, mostly one that is newer than the backup. Only the disks that were not restored are attested.

## Separate machines

Three servers and a client ran on virtual machines of 2 AMD EPYC cores, with the first fix. A power loss dropped the unsynced
writes, and the witness was then deleted by hand. Seven rounds used `cp -a`, `rsync` and `tar`, with the third member without
power, paused or cut off for 12 s. The 173,954 acknowledged records had no violation, and no attestation was needed.

One such round made release 1.2.4 report 1,639 observations of reused offsets. It passed an earlier round, in which the lagging
member went down after the backup. That order therefore tests less, and only three of the seven rounds had the other.

## Time to serve

Seconds from starting the nodes to an acknowledged append, with default settings: medians of five alternating runs, on a
machine with three runnable threads for each core. Single runs vary by about 0.1 s.

| Event | 1.2.4 | 1.3.0 |
|---|---|---|
| One process crashes; both crash; one stops, beside a dead member | 2.12; 2.20; 2.08 | 0.13; 0.18; 0.15 |
| Both crash beside a dead member, after a roll from 1.2.4 | 2.17 | 0.17 |
| A process crashes beside a wiped member | 2.20 | 0.76 |
| A stopped node is rolled back to 1.2.4 beside a dead member | 2.12 | 2.14 |
| A stopped 1.2.4 node is upgraded beside a dead member | 2.11 | **Waits for an attestation** |
| A rack loses power; in a view change; with mixed builds | 0.15; 0.16; 0.15 | 0.13; 0.16; 0.18 |
| The site loses power; with mixed builds | 0.13; 0.17 | **0.21; 0.21** |
| A site of two nodes loses power | 0.15 | **0.28** |
| Four of five return after a power loss | 2.16 | 0.22 |
| A one-node cluster reboots | 0.13 | 0.14 |
| A topic is created beside a dead node; after a reboot of all | 0.29; 0.24 | 0.25; 0.30 |

Release 1.2.4 leaves no witness, so its stop and a start of this release look like a restore. A rebooted process leads nothing
until it has registered, and a sole control member polls its answers every 100 ms, which probably explains the slower rows.
