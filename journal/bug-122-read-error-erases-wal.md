# Bug 122: read errors at boot erased an intact WAL

**Found by** the `platform` tester. Two of three members failed their reads for 500 ms during the WAL scan. Both overwrote
their WALs, and the cluster acknowledged offset 0 again.

**Cause.** `read_blocks` returned zeros for any error. Zeros are damage, and boot erases wholly damaged blocks.
[Bug 123](bug-123-wal-damage-reuses-offsets.md) made the loss silent.

**Fix.** `ReadErrors` (`src/storage/read_errors.h`) collects the blocks that a read did not deliver. The read-only phase of
boot ends with `confirm_bad_blocks`, which fails unless each of them stays unreadable in eight rounds, 400 ms apart, while
another block is readable. More than 32 such blocks fail the boot at once. A confirmed block counts as damage, but the WAL
keeps it: it is not erased, and the head goes past an unreadable last write. My first version let a clean stop move the tail
past it; the tail now stays there while any replica is damaged and the ring has space.

| Rejected | Why |
|---|---|
| Fail the boot on any read error | A latent sector error lasts until it is overwritten, so one would keep a node down. |
| Delayed retries alone | An outage that is longer than the retries looks like a bad block. The read of another block tells them apart. |
| Pin the tail at a bad block until a peer has supplied the entries | The repair itself needs WAL space. |

**Tests.** `test_122_read_error_erases_wal.py`, `WalDamageTest.UnreadableLastWriteReturnsOnceItIsReadable`, and
`CheckpointLogTest.NoOutageOfReadsDuringBootLosesAnything`, which starts outages of eight lengths at every read of a boot.

**Cost.** A boot takes 3.2 s longer for each shard with a bad block. A disk with more than 32 of them in one shard's
WAL, tables and checkpoints must be replaced; 1.4.0 overwrote them. The ring does reuse a bad block in its next lap.
