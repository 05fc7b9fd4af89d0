# Bug 1230: a mirrored gap in flight does not block a revert, and 1.5.0 cannot read the partition

- **Found by** an independent test: `mirror --follow` appended a partition's first gap as `upgrade revert` started, with WAL writes of 200 ms. After the rollback every replica reported damage.
- **Cause:** only an applied gap set `sparse_end`. The primary proposed `kSetFormat` behind the unapplied one, and that entry cleared the field.
- **Fix:** `AppendHandler` keeps the end of the last accepted gap, and the partition blocks the revert until that is applied. Deletions, transactions and compaction already had such a check.
- **Test:** `MirrorTarget.GapBlocksTheRevertBeforeItCommits`.
- **Not covered:** a partition that 1.6.0 has reverted in this way shows no blocker. This release reads it; do not roll it back.
