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

## The second check: 1.4.0 with several disks

Reading the code suggested every defect. The random campaigns found only the last.

| Sequence | Result | Fix |
|---|---|---|
| Take a block image of one of several disks, and serve with that disk at another path. Restore the image at the first path, without a reboot. | The other disks' proofs had kept the generation, so the first path's witness vouched for the image. It acknowledged a record beside a lagging member. | A boot keeps the proofs of all disks or of none. |
| Kill a boot with changed disks after it has written the node records. Not reproduced. | The next boot would find the discarded proofs intact. | They are cleared before any write. |
| Restore a sole control member from before its group grew, without a usable metadata file. A copy of a running node can pair that file with the wrong base. | It asked no node, and started views in the old epochs. | It takes the nodes from its own log. |
| Change `shard_count`, and restore an earlier backup with `cp -a` or `tar`. | The remaining directories made the boot fail. | They are ignored or renamed. |

Seeds 101, 102 and 201 preceded the fixes. Before them, seed 202 met the last defect in round 8. Seeds 103 to 105, 205 and 302 ran
on a release build of 8578113, and the others on an unoptimized, earlier build with all four fixes.

| Seed | Nodes; members | Settings | Rounds | Acknowledged records | Attestations | Violations |
|---|---|---|---|---|---|---|
| 101 | 3; 3 | Default | 30 | 264,548 | 7 | 0 |
| 102 | 5; 5 | Default | 25 | 269,734 | 6 | 0 |
| 103 | 3; 3 | Default | 40 | 318,929 | 7 | 0 |
| 104 | 6; 5 | Default | 35 | 361,859 | 9 | 0 |
| 105 | 3; 3 | Default, rolled from 1.2.4 | 30 | 245,069 | 7 | 0 |
| 201 | 3; 3 | Three disks, frequent checkpoints | 25 | 295,109 | 11 | 0 |
| 202 | 3; 3 | The same | 30 | 325,722 | 10 | 0 |
| 204 | 5; 5 | The same | 20 | 274,558 | 8 | 0 |
| 203 | 3; 3 | Three disks, default | 30 | 388,755 | 7 | 0 |
| 205 | 3; 3 | The same | 35 | 406,363 | 8 | 0 |
| 301 | 3; 3 | Also 72 records of 9.5 MB. After each round, all nodes lose power and get random shard counts. | 8 | 107,274 | 3 | 0 |
| 302 | 4; 3 | 1,030 more partitions, so the metadata has a base file | 8 | 107,957 | 4 | 0 |

### On separate machines

Four clusters ran 8578113 on virtual machines of 2 cores. Each had 16 rounds: ten restores from files, three power losses of a
rack, and three of all racks in turn. A power loss dropped the unsynced writes, and the witness was then deleted by hand. The lagging
members were without power, paused or cut off from before each backup. No attestation was needed.

| Cluster | Acknowledged records | History | `cluster verify` |
|---|---|---|---|
| Five nodes, frequent checkpoints | 256,749 | No violation | Identical |
| Three nodes, default checkpoints | 269,075 | No violation | Identical |
| Three nodes with two directories, of which the first is restored | Not counted | **Not checked** | Identical |
| The same with a random shard count at each boot. One restore failed, as `rsync` was missing. | Not counted | **Not checked** | Identical |

In the last two, the kafka-python consumer did not finish within the harness's 240 s, so the checker never ran, and the histories
were not kept. librdkafka's connections to the last restored node hung there until its 60 s timeout, and kafka-python's timeout is 305 s.
The probable cause is that a restore also replaces `client-endpoints`, so the node cannot reset newer connections. That was not confirmed.
Several recoveries from a restore took about 10 s instead of 1 s, for a reason that was not found.

### Limits that a protocol could remove

These moved out of the table of limits. None was built.

| Restriction | What would remove it |
|---|---|
| A member reboots long after another of three failed, and waits. | The two survivors durably promise to join no quorum without each other. |
| A node that has lost `peer-generations.frame` can accept the original of a cloned disk. | More copies of the file, or no proof of freshness after its loss. |
| A retry gets its original offset only within five batches or 128 MiB. | A search of the whole log. |

A second flush before each acknowledgement would remove the two limits about damage in the last writes, at [twice the write latency](../design/wal-damage.md).
