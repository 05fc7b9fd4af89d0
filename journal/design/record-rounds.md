# The durable record of a view change takes one round

## Problem

A handover needs two writes of the durable record in sequence, and each was four writes in sequence, times the ranges of the batch.
A batch took 1.4 to 2.6 ms at p50 under load. [view-change.md](view-change.md) rejected two copies at a time, because one power
cut could tear two of the four. That is harmless while the other two are equal and complete.

## Options

Only the last was built. The others were reasoned about.

| Option | Rounds | Assessment |
|---|---|---|
| All four copies at once | 1 | One power loss can destroy a slot, and its seven neighbours, on every member. |
| Three at once | 1 | A tear can leave one copy, which 1.5.0 takes for a lost slot. It needs a format, so a roll from 1.5.0 gains nothing. |
| The record in the WAL, or in a journal with a [copy](one-flush.md) | 1 | No damage is silent. 1.5.0 would boot with the older view, so it needs a format too, and a replay before the WAL's owner is known. |
| One pair after the other, acting after both | 2 | Half of the gain. Every record but that of a view change does this. |
| One pair, acting at once; the pairs take turns | 1 | Chosen. It needs no format. |

## Details that mattered

- **The second pair waits 2 ms.** If it followed at once, the write of `log_view` would arrive during it and wait. The next round takes
  both batches instead, so a handover is two rounds and a third in the background.
- **Boot opens a single successor.** After one round, NxOO can be a completed view with one damaged copy. Opening N is also right
  if the round was torn: it only completes the write. The old rule would have returned to the older view after one fault.
- **A slot can have three contents on disk**, as in BBCA. The old order of repair rewrote a B first, and a tear there left no two equal copies.
  Boot now repairs the pair whose copies differ first. A boot of 1.5.0 keeps the old order, so a second power loss during it can cost that replica its slot, which it reports.
- **The ranges of a copy use up to four threads.** io_uring was not used: its writes outlive a killed process, and 1.5.0 reads the records before it waits for them.
  The simulated disk runs one job at a time, so `RecordWriter.PowerLossThatDestroysBothCopiesOfARoundLosesNothing` tears the second copy itself.

## A false failure in the simulator

Seed 44 reported a StartView before its `log_view` was durable. The simulated disk lost the write to `records-0` and reported success.
The write to `records-1` succeeded, and the node acted after both completions. That leaves ABAA on disk, and boot opens the single successor B.

The observer was wrong. It counted a slot when a write matched the content of the other file of the pair, so it missed a round whose first
write was lost, but counted one whose second write was lost. On a damaged disk it now also counts two equal writes to the files of a pair,
as it counts a lost WAL write. On an intact disk its rule is the same, and no check changed. A writer that completes a round after its
first job fails all of seeds 1 to 20.

## Gain

The case `roll` with `--duration 2`, on the machine of [one-flush.md](one-flush.md). Both variants had one flush for the WAL, and the first
version of [overlapping writes](wal-writes-in-flight.md). Cells give three alternating runs. Rolls with many partitions were not measured.

| Durable record | Append p99.9, ms | Longest append stall, ms | Consumer p99.9, ms |
|---|---|---|---|
| Four writes in sequence | 10.9, 9.6, 9.9 | 15.9, 15.6, 14.5 | 11.4, 11.1, 11.0 |
| One round | 7.2, 6.4, 9.0 | 10.5, 8.6, 17.9 | 8.5, 7.4, 9.7 |

## What it gives up

- For about 2 ms, a view is in two copies. If the node crashes then, and damage destroys both, boot opens the older view. The witness
  detects that unless the machine rebooted, and after a reboot the replica has no proof of [freshness](freshness.md) anyway. With
  `cold_start_quorum = "majority"`, only the record sequence in a later WAL write reveals it.
- A tear of both copies and older damage in a third lose the slot. Before, that took damage in two.
