# Bug 1240: a returning member's kept records make its disk nearly full, which ends an undo delay

The fix of [1234](bug-1234-transfer-drops-values-before-successors.md) caused it. No release has it.

- **Found by** an independent test: a member with a half-empty disk missed one retention period of a `compact,delete` topic. Its state transfer made the disk nearly full for a moment, the
  control primary purged a topic that had been deleted seconds before, and `topic undelete` failed.
- **Cause:** `RangeFileStore::review_space` released the kept records on the flag that also ends undo delays, so each release came after the damage. The member also kept records that had expired.
- **Fix:** before each file and chunk, the member reads the available space. Below twice the nearly full threshold plus one range file, it releases the records for the rest of the transfer.
  `RangeTransfer` deletes the records below the donor's low watermark, up to the first file that it has yet to copy, because an undo can still need that file's offsets.
  A first version stopped at the donor's first file, and so kept everything if that file started at offset 0.
- **Tests:** `ReturningMember.NeedsNoSpaceForASecondCopy*` apply the limit of 4201 to three disks, of which two are not nearly full. The fix of 1234 had left only the nearly full one, which hid this bug.
  `InterruptedTransfer.KeepsNoExpiredRecords`.
- **Cost:** one `statvfs` for each file and chunk while records are kept. On a disk between the two thresholds, a salvage from that member alone reports `incomplete_ranges`.
- **Left:** a transfer that makes no progress does not check the space, so appends to other partitions can use up the margin. Kept segments that expire after the transfer has passed their offsets
  stay until it ends or lacks space.
