# Bug 533: a joining node kept `boot-positions.frame` at format 1

- **Found by** the simulator, in seed 1151796 at `356e3235`.
- **Symptom:** After a completed finalize, a build that had dropped format 1 refused that file.
- **Cause:** The node wrote the file before it had joined, at level 1, and then raised its level to 7. The fix of
  [bug 522](bug-522-boot-positions-outlived-format-change.md) delays a change of format until the file is gone, but this cluster was
  created at format 7, so its finalize changed nothing and waited for nobody.
- **Fix:** The file's frame follows the format level, as that of `peer-generations.frame` does.
- **Test:** `BootPositionsTest.FileFollowsFormatLevelUntilItIsRemoved`.
- **Cost:** One more small write if the level changes while the file exists.
