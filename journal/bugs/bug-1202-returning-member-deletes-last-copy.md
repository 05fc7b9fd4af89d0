# Bug 1202: a returning member deletes the last intact copy of compacted records

- **Found by** an independent test of 1.6.0.
- **Symptom:** a member that had missed a pass applied its commands and deleted its segments, although no member could supply the
  file. If it needed a state transfer instead, the partition never got a primary.
- **Cause:** applying a command sufficed to delete what it replaced, and a transfer failed at the first file that its donor could
  not read.
- **Fix:** the replaced records stay until their file is intact. A member's transfer skips a file that nobody supplies, and the
  member then rebuilds it. See [the design](../design/range-inventory.md).
- **Test:** `ReturningMember.RestoresTheFilesThatAllOthersHaveLost`, through the log and through a transfer. The simulator's
  `DeletionChecker` checks the rule at each unlink.
- **Cost:** a member that catches up needs space for one range file and one segment more.
  `Compaction.ReportsARangeThatEveryMemberHasLost` and `test_salvage_reports_only_lost_records_as_missing` now free the first
  segment before they delete the file, because the records were otherwise recovered from it.
