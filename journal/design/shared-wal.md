# One WAL and one record table for each shard

## Problem

A node hosts 6 replicas in the reference fleet and up to 1,000 elsewhere. Each append needs a durable
write, and each view change needs two updates of a four-copy record. The test disk completes about
18,000 durable writes a second however many writers there are, so the count of writes decides latency.

## Options

1. **A log and a record file for each replica.** Damage stays within one group and space is simple
   to reclaim.
2. **One ring and one table for each shard**, both with group commit.

`build/release/storage_benchmark DIRECTORY` builds option 1 from the same code, as one `ShardStore`
for each replica on one event loop. It offers two seconds of Poisson arrivals of 170-byte entries.
Rings are 128 MiB, or 2 MiB each for 1,000 logs. The machine was a 32-vCPU EPYC guest with one ext4
virtio disk, and was compiling at the same time (load average 10 to 16).

| Replicas | Entries/s | Layout | p50 / p99, ms | WAL writes/s | Cores | Record update, ms | Boot, ms |
|---|---|---|---|---|---|---|---|
| 6 | 7,500 | shared | 0.32 / 0.74 | 4,576 | 0.83 | 1.2 | 51 |
| 6 | 7,500 | separate | 0.49 / 0.99 | 6,951 | 1.32 | 2.4 | 111 |
| 6 | 100,000 | shared | 0.36 / 0.73 | 6,662 | 1.45 | 1.1 | 115 |
| 6 | 100,000 | separate | 0.91 / 2.67 | 15,928 | 1.95 | 2.2 | 372 |
| 1,000 | 7,500 | shared | 0.33 / 0.84 | 4,492 | 0.83 | 3.1 | 74 |
| 1,000 | 7,500 | separate | 71 / 120 | 11,329 | 1.94 | 14.6 | 2,267 |
| 1,000 | 100,000 | shared | 0.51 / 1.91 | 4,761 | 1.81 | 3.1 | 181 |
| 1,000 | 100,000 | separate | 215 / 313 | 13,778 | 2.39 | 13.3 | 2,293 |

"Record update" is one state write of 6 or 48 groups at once. A second run at load average 30 agreed
at 1,000 replicas. At 6 replicas it was dominated by noise: p50 was 0.70 ms for both at the low rate,
and 1.72 (shared) against 0.84 ms at the high one.

## Decision

Option 2. The first design kept one record file for each replica beside the shared WAL. A handover of
48 groups would then cost 384 writes on each node, which cannot fit in 10 ms. With 512-byte slots in
one table, a batch is four writes.

A batch rewrites the neighbours of a changed slot. That is safe because only one copy is in flight at
a time, and boot repairs it before the next write. The order of that repair matters: with `NNxO` in
one slot, writing the copies in file order can tear the only pair. Damaged copies go first.

## What sharing cost

- **A deadlock.** A state is written only after the group's earlier entries. When the ring is full,
  those entries wait for space, and space waits for the state that names a checkpoint. The store
  breaks the cycle by putting the checkpoint into the last durable state itself, so the protocol must
  accept a checkpoint that is ahead of the record's other fields.
- **Stalled groups.** Their unapplied entries are rewritten at the head. Two write windows of the ring
  are kept free for that.
- **Shared damage.** See [wal-damage.md](wal-damage.md).
