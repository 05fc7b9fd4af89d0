# One schedule for checkpoints

## Problem

Three mechanisms chose the checkpoints that free WAL space: a quota below 256 active groups, a
[rotation](many-partitions.md) above, and another quota for purges and a full ring. The first took checkpoints
at three eighths of the ring, which is 1.75 times as often as the rotation.

## Options

| Option | Result |
|---|---|
| The rotation at every group count | Not built. A few active groups in neighbouring slots, among thousands of idle ones, would all be due together. |
| Latest start | Chosen. |

Each group has a deadline: its oldest applied entry may be at most 84 MiB behind the head of the default ring.
The scheduler sorts the groups by deadline, and starts just enough of them that the rest can follow at an even
rate. It is a function of the positions (`select_due_groups`). Groups in neighbouring slots count as one from 256
active groups on, which keeps the rotation's shared state writes.

## What failed

The existing tests caught both.

- The rate followed the count of active groups. Each checkpoint of an idle group lowered it and made the others
  late, so 220 of 240 started at once. A group now counts for one more lap.
- In a ring of 128 KiB, a quarter of the capacity is six writes, so the crash test's workload was often
  backlogged. The headroom is now at least 512 KiB, or half of the capacity.

## Measurements

With 24 groups, the later checkpoints lower the p99 of [large batches](batched-appends.md) from 51 to 38 ms.
With 10,000 partitions at 7,500 appends/s, in two alternating runs of 26 s beside other work on the disk:

| | Rotation | One scheduler (`fedf793`) |
|---|---|---|
| p50, ms | 4.5, 5.1 | 4.4, 5.4 |
| p99, ms | 60, 109 | 34, 64 |
| CPU for each append, us | 390, 374 | 390, 386 |

An earlier pair had the opposite order (p99 57 against 71 ms), so this shows no gain and no consistent loss. The
scans take 0.9% of the node's CPU. With few groups, a boot after a crash replays more of the ring than before.

## What stays separate

`Checkpointer::schedule_checkpoint` spreads the checkpoints of a format change or a shutdown over at most 400 ms.
It is paced by time, because the head of a draining node does not advance. Merging it was not tried.
