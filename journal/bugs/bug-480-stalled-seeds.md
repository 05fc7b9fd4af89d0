# Bug 480: simulator seeds that did not recover

**Found by** the simulator, in seeds 1,000,000 to 1,199,999 and 2,000,000 to 2,079,999 at `356e3235`. A seed replays only on that code.

| Seed | Cause |
|---|---|
| 1055371 | [Bug 163](bug-163-read-error-skips-saved-page.md), which lost records |
| 1081112, 2044541, 2051903 | [Bug 482](bug-482-lost-metadata-file-with-more-shards.md) |
| 1151796 | [Bug 533](bug-533-boot-positions-keep-first-format.md) |
| 2014762 | [Bug 484](bug-484-reincarnation-reads-checkpoint.md) |
| 2059287 | [Bug 534](bug-534-checksum-reads-beyond-range.md) |
| 1070099, 2013150 | The simulated operator read a disk with an old build that was installed but had not booted. It saw no replica, and did not attest. |
| 1077247, 2010572 | Open [bug 410](bug-410-wait-for-former-learner.md). The members waited for one that an uncommitted reconfiguration added, and that had lost its checkpoint. |

## The simulator's faults

In seeds 1070099 and 2013150 a node has rebooted while another member has lost its replica, which [waits for `attest-disk`](../../docs/operating/old-disks.md#what-needs-an-operator).

- **Fix:** An inspection uses the build of the last boot.
- **Test:** With only the changes of the simulator, both seeds pass at `356e3235`. Seed 1081112 still fails, as it should.
- Seed 2013150 also showed that a simulated successor never accepted clients if its predecessor was killed during the takeover. It now does.
- **Undone:** An operator that also attests in the wait of bug 410 passed the other two seeds. An independent test found that check weaker, so such seeds still fail.

## Release 1.5.0

Of seeds 6,000,000 to 6,199,999, three failed at `a61dc20e`: bugs [492](bug-492-repair-stalls-after-read-errors.md) and [493](bug-493-no-boot-after-shard-count-change.md). Seed 5087381 fails too, with two
members that wait for a proof of freshness. That is [bug 494](bug-494-full-wal-after-record-rollback.md).
