# Bug 1203: a restore destroys records that all three backups hold

- **Found by** an independent test of 1.6.0.
- **Symptom:** the newest backup had the commands of a pass and none of its files. After `confirm-restore` every member applied
  them and deleted its segments.
- **Cause:** that of 1202. The protocol assumed that a majority has each committed file, which a restore undoes.
- **Fix:** that of 1202: each member keeps its segments and rebuilds the files. See [the design](../design/range-inventory.md).
- **Test:** `ReturningMember.LosesNoRecordThatEveryBackupHolds` and `CompactedTransaction.RebuildsEachFileFromTheKeptSegments`. Of
  24 restored clusters of real processes, 23 were healthy and had all 12,000 records; in the other, the salvage could not create
  its topic.
