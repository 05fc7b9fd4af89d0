# Bug 159: the scrubber skipped the WAL's overflow files

- **Found by** reading the code; docs/internals/formats.md stated it.
- **Symptom:** damage in an overflow file stayed unnoticed until the next boot, although memory still held the entries. A stalled group keeps such files
  for as long as its outage lasts. The boot then found a hole, and an entry with no other copy was lost.
- **Cause:** `scrub_wal` read only the ring.
- **Fix:** each pass also reads the overflow files from the device. Unapplied entries that a file has lost are written to a new one, and the old one is deleted
  with its last reference. Applied entries need nothing: their checkpoint is requested within a second anyway.
- **Test:** `WalOverflowTest.ScrubWritesTheEntriesOfDamagedAndMissingFilesAgain`.
- **Cost:** the reads count toward `scrub_rate`. Without space for the new file, the repair waits for a later pass.
