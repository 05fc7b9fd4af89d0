# One flush before the acknowledgement

## Problem

Since [bug 111](../bugs/bug-111-damaged-last-writes.md), an entry waited for its WAL write and then for an end block. The second flush lets boot
tell a torn write from a damaged one. One round cannot do that: whatever damage does to its sectors, a power loss can do too. It can only
make the ambiguous state so unlikely after a power loss that boot may report it as a loss.

## Designs

The case `latency` (7,500 appends/s, three nodes with two cores each, one virtio disk without FUA) on an idle 32-vCPU EPYC guest. Each
variant was a switch in one build of `c7f0adc0`, and ran for 3 s in each of three rounds. Cells give the median and range. Every history was verified.
The roofline was 0.41 to 0.45 ms at p50, and 0.73 to 0.82 ms at p99. Small writes did not overlap in the rows with copies.

| Variant | p50, ms | p99, ms | Of the roofline: p50; p99 | Write, us | CPU for each append, us |
|---|---|---|---|---|---|
| WAL, then end block, as in 1.5.0 | 1.36 (1.31-1.36) | 2.05 (1.95-2.05) | 3.0; 2.6 | 355, then the end block | 280 (271-283) |
| **A: the write and a copy at once** | **0.99 (0.96-1.00)** | **1.54 (1.52-1.57)** | **2.3; 2.0** | 388 | 267 (265-274) |
| B: commit after one flush on all members, or two on a majority | 1.04 (1.00-1.09) | 1.68 (1.63-1.73) | 2.4; 2.1 | 358 | 279 (279-285) |
| Bound: A with no flush for the copy (unsafe) | 0.89 (0.89-0.89) | 1.46 (1.39-1.46) | 2.0; 1.9 | 331 | 279 (271-280) |
| Bound: no end file, as in 1.4.0 | 0.82 (0.79-0.82) | 1.33 (1.33-1.34) | 1.9; 1.7 | 296 | 267 (263-276) |
| A, with event loops that poll for 500 us before they sleep | 0.81 (0.76-0.85) | 1.30 (1.25-1.38) | 1.9; 1.8 | 325 | 413 (410-413) |

**A was chosen.** It is faster, needs no format, keeps its latency while a member is slow or down, and repairs the damage that 1.5.0 could only report.
B (`c7f0adc0`, removed by `eb9be925`) needs a new message. Its silent window cannot be closed either: if the last write is damaged on every member before any end
block is written, the disks look like those of a power loss.

## Where the copy goes

I expected a shared flush to win, which needs both copies in one file. These are medians of 300 rounds of direct 4 KiB writes through io_uring, in one run
on a shared machine. The second column has three such processes at once.

| Round | One writer, us | Three writers, us |
|---|---|---|
| One `O_DSYNC` write | 131 | 186 |
| Two in sequence | 284 | 392 |
| **Two at once, to two files** | **170** | **253** |
| Two plain writes, then an `fsync` request | 216 | 280 |
| A plain write, linked to an `O_DSYNC` write | 149 | 270 |
| Two plain writes, then a blocking `fdatasync` | 112 | 221 |

The `fsync` request needs a kernel worker, whose wake-up costs more than the second flush. An event loop cannot block, so the last row needs two more wake-ups too.
Two `O_DSYNC` writes are also one round on a device with FUA. A separate file still reveals a ring that was restored alone.

## The copy has a parity

With identical copies, a power loss that garbles the same sector of both needs an operator. That is not independent: both writes start together, and the simulator's
`kGarbleFirstSector` does exactly that on every node. Each sector of the copy is therefore xored with the xor of the block's payloads. Any one sector of each
copy may then be lost, as may all of either, at no cost in bytes. `BUG_COPY_HAS_NO_PARITY` in `spec/wal_copies.pml` shows the difference.

## What it gives up

- A power loss needs an operator if, on a majority, it leaves a block that neither copy restores and no old sector in its write. That takes at least two destroyed sectors in one copy, and one or more in the other.
- A disk that silently drops a ring write, and also damages or drops its copy, goes unnoticed if the node crashes before its next write.
- After a crash, 1.5.0 reads no copies. The second end block has another salt, so that release distrusts the position, and reports a garbled last write as lost instead of discarding it.
- A write of up to 32 KiB is written twice ([128 KiB since 1.7.0](busy-nodes.md#copies-of-larger-wal-writes)). One of 4 KiB costs the same bytes as before.

## Why it is not at 1.5 times the roofline

The target is 0.65 ms. The 0.99 ms consist of about 0.13 ms of waiting for the write in flight, 0.39 ms of writing, and 0.47 ms outside the WAL. The first two
are medians from the writer (half of the first entry's wait), and the third is the remainder; no trace through all nodes was taken.

- **The disk is one queue that three nodes keep busy.** Even a single write takes 0.30 ms, against fio's 0.23, and each further request adds 0.03 to 0.06 ms. Without any end file the ratio is 1.9.
  [Overlap](wal-writes-in-flight.md) removes the wait and adds as much to the write. Nodes with a disk each were not measured.
- **Idle virtual CPUs wake slowly.** The roofline's two round trips take 0.19 ms back to back, while an append wakes a sleeping loop at each of its hops and at each completion.
  Polling recovers 0.18 ms, and costs 55% more CPU, so it was not kept.

Removing the copy and polling would together give about 0.64 ms, if their gains add up. The target thus needs both the loss of bug 111's fix and more CPU than it allows.
The rise from 1.22 to 1.31 ms in [cost-of-fixes-1.6.md](../measurements/cost-of-fixes-1.6.md) was not traced. It is smaller than the spread of 1.5.0's own runs there.
