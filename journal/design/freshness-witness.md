# Proving a disk current across restarts of the process

## Problem

A replica counts toward a majority only with proof that its disk was not rolled back. Without any proof, that is the
`strict` of 1.2.4, which stalls whenever a process restarts while another member is absent (defect A12).

## Options

Only the mapped file was built. The others were rejected by reasoning.

| Evidence | Verdict |
|---|---|
| The same kernel boot, or a shutdown marker | A volume rolls back without a reboot, and a snapshot holds the marker. |
| Positions in the takeover messages | Misses crashes, and needs a format that 1.2.4 lacks. |
| systemd's descriptor store | Misses containers and `vrlog dev`. |
| `/run/vrlog` through `RuntimeDirectory` | A successor inherits the environment of the old unit, so the first crash after the roll would look elsewhere. |
| A key in `node.toml` for the directory | 1.2.4 refuses unknown keys, which would block a rollback. It is an environment variable. |
| Voiding the proof at each remount | Would close the gap below, but a container restart and the taking of a block image remount too. |
| **A mapped file in `/dev/shm`** | Two stores for each WAL write and three for each advance of a commit, with no system call. |

## What the witness holds, and why

- **Completed positions** are a lower bound: files below them were restored. One table-wide sequence is not enough, because a
  copy over a running node leaves old slots beside new ones. Each slot has its own sequence and 24 bits of its checksum, in one word.
- **Started positions** are an upper bound. Files beyond them were written by a process without this witness, which may have
  written more. Every boot writes a record, so one boot of 1.2.4 voids the proof.
- **Change times of the record files.** A backup taken just before a rollback to 1.2.4 has exactly the witnessed positions. A
  restore from files cannot reproduce `ctime`. The first version skipped this check after a kill inside a record write; it now
  requires `mtime == ctime` there. A block image reproduces both, and a review forked a group that way. Each command that
  selects an older binary therefore deletes the witness. Starting one by hand, or moving the disk, remains a documented limit.
- **The fresh incarnation of each slot.** One flag for the node would make a rebooted replica fresh at its second restart.
- **The founding proof.** A disk that was rolled back to before a topic existed founds its replica again. A process knows every
  such replica once it has metadata with its own registration. The witness gets that proof only after the unproven founders are
  durable, or a crash in between would create them as fresh.

A takeover from 1.2.4 is proof only if all members of the predecessor were voting. Otherwise a node on an old disk, which votes
nowhere and so needs no permit, could be rolled into freshness.

## What the whole-node simulator found

No seed violated a promise. With the new default, 6 of the first 2,000 stalled.

| Stall | Seeds | Resolution |
|---|---|---|
| A sole member reboots while its group grows | 4 | It asks the targets, or every node after an abandoned move. |
| Two members reboot, and the third has a hole that nobody can fill | 2 | It must wait: an old disk, a lagging member and damage to the only copy look the same. |

The second case has no absent member, so the first metric, which was labelled with that member, had no sample, and no alert
fired. The simulated operator reads the same statistic, and 12 of 10,000 seeds stalled until that was fixed.

A power loss during `cluster init` could also leave the initiating node in a cluster that no seed knew. A seed now joins first.

## Cost

The five stores of one WAL write and one commit take 4.5 ns of CPU (a loop of 100 million on the real mapping, with a warm
cache). Each batch of durable records adds four `fstat` calls on a worker thread.

All of release 1.3.0's changes together **miss the target of 2%**. Two series alternated 1.2.4 with `b97528f` (three runs of 15 s)
and `3b49b5f` (four of 8 s) on the reference set-up, on a guest that ran nothing else. Medians and ranges:

| | 1.2.4 | `b97528f` | 1.2.4 | `3b49b5f` | Without the `commits` file |
|---|---|---|---|---|---|
| p50 at 7,500/s, ms | 0.73 (0.70-0.81) | 0.77 (0.71-0.78) | 0.74 (0.71-0.79) | 0.80 (0.75-0.84) | 0.80 (0.74-0.98) |
| p99, ms | 1.22 (1.20-1.52) | 1.42 (1.36-1.87) | 1.34 (1.22-1.60) | 1.55 (1.38-1.98) | 1.44 (1.26-4.35) |
| Consumer's p99 above that, ms | 0.14 (0.14-0.16) | 0.16 (0.11-0.21) | 0.14 (0.13-0.16) | 0.22 (0.21-0.24) | 0.15 (0.14-0.45) |
| CPU for each append, us | 229 (219-237) | 239 (228-241) | 227 (226-234) | 238 (233-244) | 240 (232-242) |
| Single records, closed loop, thousands/s | 832 (717-865) | 728 (585-803) | | | |
| Batched, millions/s | 2.93 (2.77-3.18) | 2.71 (2.50-2.72) | 3.40 (3.14-3.56) | 2.92 (2.02-3.32) | 3.23 (2.39-3.78) |

CPU rises by 4 to 5%. The throughput figures are too noisy to size: in three of the runs, which had the lowest values, the guest
waited 22 to 55 s for its host's CPUs. The periodic sync of the `commits` file appears to cause the consumer's extra 0.08 ms, and none of the CPU.

A profile beside other load showed no single cause. Its largest new item is `HostedReplica::update_witness`, at 1% of the samples, most of
them a cache miss on the committed entry. `malloc` also grew by about 1.5% of the samples. No other design was tried.
