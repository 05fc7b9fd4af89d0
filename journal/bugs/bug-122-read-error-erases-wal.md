# Bug 122: read errors at boot erased an intact WAL

**Found by** an independent test. Two of three members failed their reads for 500 ms during the WAL scan. Both overwrote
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

**Tests.** `tests/process/damage/test_read_error_erases_wal.py`, `WalDamageTest.UnreadableLastWriteReturnsOnceItIsReadable`, and
`CheckpointLogTest.NoOutageOfReadsDuringBootLosesAnything`, which starts outages of eight lengths at every read of a boot.

**Cost.** A boot takes 3.2 s longer for each shard with a bad block. A disk with more than 32 of them in one shard's
WAL, tables and checkpoints must be replaced; 1.4.0 overwrote them. The ring does reuse a bad block in its next lap.

## What an independent test found in the fix

| Find | Repair | Test |
|---|---|---|
| The head went past the unreadable first block of a torn write. Once readable, that block claimed the later writes' range, and their offsets were reused. | A write's range ends at a sector of another write. | `WalDamageTest.TornWriteThatBecomesReadableHidesNoLaterWrite` |
| A torn sector that reads as an error made a majority wait for an operator. | Beyond an exact [end position](bug-111-damaged-last-writes.md) it is discarded. | `WalDamageTest.UnreadableBlockBeyondTheEndPositionLosesNothing` |
| The flag of lost writes stayed after the blocks were readable again. | The shard record keeps the position of the loss, and a boot that finds no damage from there on clears the flag. | `WalDamageTest.HeadIsKnownAgainOnlyIfEveryLostWriteIsReadable` |
| A bad sector in a value of 0xa5 bytes was never rewritten, because the filler of unreadable bytes matched it. | A patch over a read error is not trimmed. | `TornPage.RepairsUnreadableBytesThatEqualTheFiller` |
