# Bug 1234: a state transfer drops old values before their successors arrive, and salvage reports no gap

The fix of [4201](bug-4201-transfer-needs-second-copy.md) caused it. 1.6.0 keeps every key at that moment, and omits all compacted records later in the same transfer (1205).

- **Found by** an independent test: both other replicas were lost while a member copied range files. The salvaged copy had 18,354 of 30,000 keys, with `missing_ranges=[]` and `has_mixed_revisions=true`.
- **Cause:** `RangeInventory` deleted a file once the donor's file for the same offsets was intact. That file lacks the values which later offsets supersede, and those were not copied yet.
- **Fix:** the files and segments of the applied state stay until the donor's revision is applied. Keeping them only until the last file is not enough: in the middle of a pass, the
  successors are in the donor's segments. A nearly full disk, or a file that does not fit, releases them as before. `InventoryReader` takes unapplied files last, and names their revision in the
  existing field. Salvage takes them only if no survivor has anything else, lists them as `incomplete_ranges`, and exits with 1. The same case now yields all 30,000 keys.
- **Tests:** `InterruptedTransfer.*`, `TransferredRanges.OldValuesStayUntilTheirSuccessorsHaveArrived` and `test_salvage_names_the_offsets_of_an_unapplied_compaction`.
  `ReturningMember.NeedsNoSpaceForASecondCopy` keeps its limit, and now runs on a nearly full disk: on an empty one it asserted this bug.
- **Cost:** with enough space, a transfer holds two copies of a partition. It syncs its segments first, and makes one more call if it replaces them. Salvage from the old records can restore a key
  whose tombstone has expired meanwhile, which `has_mixed_revisions` reports.
- **It caused** bugs [1240](bug-1240-kept-copy-ends-undo-delay.md) and [1241](bug-1241-salvage-prefers-segment-without-marker.md).
- **Left:** a replica without its checkpoint does not know its revision. It supplies its oldest files first, and is reported only by `has_mixed_revisions`.
