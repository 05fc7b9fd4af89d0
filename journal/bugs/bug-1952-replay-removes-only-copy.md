# Bug 1952: replay removes the only copy of a batch file

- **Found by** an independent test. If the first name of a batch file was missing at a boot, the boot read the entries from the segment, and replay then removed
  that segment. A second crash before the next checkpoint, about 5 s later, lost them on that replica.
- **Fix:** boot links the first name again.
- **What remains, by reading:** a first name that exists as a separate and damaged file is not replaced.
- **A related loss in compaction:** seed 1153 of `bddaf0eb` lost a range file in a power loss, because nothing had synced the directories of a replica whose records
  were all carried by checkpoints. Publishing a range file now syncs them (`CompactionOfCarriedRecords.FirstRangeFileSurvivesAPowerLoss`).
