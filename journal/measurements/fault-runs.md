# Long fault runs of release 1.2.3

[docs/internals/fault-tests.md](../../docs/internals/fault-tests.md) has the commands and limits, and
[independent-check.md](independent-check.md#soak-runs) the runs of other releases.

## The soak

Release 1.2.3 completed six runs of 60 minutes, each on a virtual machine of 4 AMD EPYC cores and 16 GiB. No history has a
violation, but **all four runs with mixed releases failed the memory limit.** A seventh run lost its virtual machine; its
repetition of 40 minutes grew by 11 MB, within the wider limit.

| Seed | Releases | Rounds | Acknowledged records | Median memory by quarter, MB | Result |
|---|---|---|---|---|---|
| 1 | All | 296 | 2,436,556 | 25, 27, 27, 36 | Failed: +9.7 MB |
| 95 | All | 293 | 1,990,801 | 27, 26, 29, 34 | Failed: +8.3 MB |
| 201 | All | 297 | 2,460,915 | 26, 29, 31, 39 | Failed: +9.2 MB |
| 301, `--secure` | All | 262 | 2,453,446 | 33, 37, 44, 43 | Failed: +5.3 MB |
| 96 | Only 1.2.3 | 434 | 2,244,519 | 27, 33, 32, 34 | Passed: +1.0 MB |
| 202 | Only 1.2.3 | 463 | 2,450,887 | 25, 30, 31, 32 | Passed: +2.0 MB |

The samples include the read buffers of `cluster verify`, which are freed within seconds and
[may explain most of the rise](independent-check.md#memory-of-release-123). Sampled every second from minute 34
to 59, the five-minute medians changed by -0.3 to +2.7 MB, so a slow leak is not ruled out. The medians of descriptors stayed
between 92 and 98, and those of disk use between 195 and 216 MB.

| In all six runs | Count |
|---|---|
| Process and disk faults; network faults | 5,497; 1,875 |
| Damaged or wiped disks; restored disks | 710; 168 |
| Rolls and rollbacks; finalizes; reverts | 634; 199; 168 |
| WAL wraps; scrub passes; segment deletions, on the measured node | 1,442; 9,123; 6,765 |

Seed 95 needed a restart permit to be ended after 30 s once, under a 1.2.0 control primary.

## Separate machines

Release 1.2.3 ran for 31 minutes, 28 of them with faults, on five virtual machines of 2 AMD EPYC cores, with a sixth for the
clients. It was mixed with 1.0.0 to 1.2.2 except in the last 9 minutes. The checks and `cluster verify` found no violation, and no
step reported a failure.

| | Count |
|---|---|
| Acknowledged records; reads | 1,280,334; 2,866,853 |
| Power losses of one server; of all five | 14; 14 |
| Two-way, one-way and partial partitions; lossy, delayed links | 7, 4 and 3; 6 |
| Disks limited to 30 operations a second; pauses | 12; 12 |
| Wall clocks set two days ahead and back | 4 |
| Wiped, damaged and restored disks | 19, 29 and 12 |
| Node rolls; finalizes; reverts that changed the format | 88; 10; 8 |

## What these runs omit

- Release 1.2.4, which changes only how memory is allocated. It had [soaks of 25 minutes](independent-check.md#release-124).
- TLS and SASL, except in one soak. There, kafka-python's TLS errors are converted to those that it handles.
- Restores over existing files and block images, salvage and decommissioning. Each has its own tests.
- Rates above 800 records a second, more than six nodes, and runs longer than an hour. [Fleet runs](../../docs/reference/fleet.md) use the
  checker of `vrlog-bench`.
- Power losses of physical disks.

## The simulator

Release 1.2.3 passed the 1,000,000 seeds from 70,000,000, at about 30 ms of CPU each, and 600
[random plans](../../docs/internals/changing-formats.md#tests) over the real release binaries.
