# Bug 1205: salvage omits the compacted records of a survivor in a state transfer

- **Found by** an independent test of 1.6.0.
- **Symptom:** the report had a higher `start_offset` and no missing range, so the loss looked like retention.
- **Cause:** salvage read only the files of the applied state, and the transfer had deleted the segments.
- **Fix:** `InventoryReader` reads every file in the directory, and the start is the low watermark if one exists. Records from
  files that the state does not name set `has_mixed_revisions`.
- **Test:** `LastCompactedCopy.OfAnUnfinishedTransferIsSalvaged`.
- **What failed:** the first version of the test refused segment writes to hold the transfer, and passed on the old code. It now
  cuts the links when the last file appears.
