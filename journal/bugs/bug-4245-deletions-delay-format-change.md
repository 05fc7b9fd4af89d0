# Bug 4245: a revert or finalize never completed while clients sent DeleteRecords

- **Found by** an independent test of the fix of [1219](bug-1219-rollback-after-mirrored-gaps.md), at two deletions a second on one node. No release has it.
- **Cause:** each new start offset made `ExpiredGapFinder` read again, and a node is converted only if one scan finds every replica done.
- **Fix:** a replica below format 8 gains no gap, so its negative result holds until a change of format or a snapshot.
- **Test:** `DeleteRecords.NeedsNoFurtherSearchForExpiredGaps`.
