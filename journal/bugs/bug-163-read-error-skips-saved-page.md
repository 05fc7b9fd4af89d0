# Bug 163: a read error let an append destroy committed records

- **Found by** the simulator, in seed 1055371 at `356e3235`. It was first listed as a stall (bug 480).
- **Symptom:** Reads failed for a while on two members of three, the third lagged, and then all lost power with torn sectors.
  Three acknowledged records were damaged on both, and no repair could restore them.
- **Cause:** An append first saves the page that it shares with synced batches. The writer read that page from the segment, took a
  failed read for a page that was already lost, and appended without a copy. A log line at that branch showed it on both members.
- **Fix:** The writer keeps the partial page in memory, and reads nothing. It has written every byte of its segment itself.
  Returning the read error was rejected on paper: an outage of reads would stop every node that appends.
- **Test:** `TornPage.AppendDuringReadOutageDestroysNoCheckpointedBatch`, for each layout, and `TornPage.SavedPageFollowsAppendsAcrossPages`.
  `CompressedSegment.ReplacesActiveFileIfTheNewBlocksAreLarger` now drops the saved page, which would repair its damage without a peer.
- **Cost:** Less than 4 KiB of memory for each replica that has written a segment since the boot.
