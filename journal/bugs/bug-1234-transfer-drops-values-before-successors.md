# Bug 1234: a state transfer drops old values before their successors arrive, and salvage reports no gap

- **Status:** open. The fix of [4201](bug-4201-transfer-needs-second-copy.md) has caused it. 1.6.0 keeps every key at that moment, and omits all compacted records later in the same transfer (1205).
- **Found by** an independent test: both other replicas were lost while a member copied range files. The salvaged copy had 18,354 of 30,000 keys, with `missing_ranges=[]` and `has_mixed_revisions=true`.
- **Cause:** `RangeInventory` deletes a file once the donor's file for the same offsets is intact. That file lacks the values which later offsets supersede, and those are not copied yet.
- **Proposed fix:** keep the old files and segments until the transfer has all files, unless an import lacks space. `InventoryReader` must then prefer them while a later file is absent, and report the range as missing otherwise. Keeping the files alone changes nothing, because it reads the highest revision.
- **Test:** `TransferredRanges.OldValuesStayUntilTheirSuccessorsHaveArrived` is the expected failure. It shows the deletion, and not the salvage.
