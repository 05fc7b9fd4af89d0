# Bug 4208: a segment that could not be opened blocked its readers and the scrubber

- **Found by** an independent test, which cleared a segment's inode. 1.5.0 has it too.
- **Symptom:** Every Fetch of that segment failed beside two intact backups. The cluster was healthy, and the shard's scrubber finished no pass.
- **Cause:** Only a missing file counted as damage. Any other error of `open` was returned, and the scrubber advanced only past recorded damage.
- **Fix:** A segment that cannot be opened, although its directory can be listed, is damaged as a whole. The listing excludes a shortage of descriptors.
  The primary [hands over](../design/read-failures.md), the group is `degraded`, and the scrubber goes on to the next segment after any I/O error.
- **Not fixed:** The member's own copy is repaired only once the file can be opened or is gone. On ext4, the lookup that fails the `open` precedes an `unlink` and a `rename` too,
  and a segment has only one possible name. Failing the disk would stop a node with one disk at every boot.
- **Tests:** `ReadFailure.OfOneFileMovesThePrimaryAndIsReported`, and the expected failure `.OfOneFileIsRepairedFromAPeer`.
