# Bug 4201: a member that missed a pass needs space for two copies

- **Found by** an independent test of 1.6.0.
- **Symptom:** on a half-full disk, or after its disk had filled once, its state transfer failed for good.
- **Cause:** the transfer copied all files, newest first, before it deleted anything.
- **Fix:** `RangeTransfer` goes by increasing offset, and the donor's list makes each replaced file deletable. See [the
  design](../design/range-inventory.md).
- **Test:** `ReturningMember.NeedsNoSpaceForASecondCopy`. Its peak was 48,280 bytes for a partition of 24,312.
- **Cost:** two more calls for each file. The first fix dropped superseded values before their successors arrived, on any disk, which was bug 1234.
