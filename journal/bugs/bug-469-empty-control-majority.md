# Bug 469: `confirm-restore` did not resume a control group with two empty disks

- **Found by** a test of restores, once.
- **Symptom:** Two of three control nodes had empty disks, and the third had the whole log. The command was refused, although it treats an empty disk like an old backup.
- **Cause:** An empty node gets its metadata only from a control primary, and has no replica without it.
- **Fix:** That of [bug 462](bug-462-control-group-restored-before-move.md). An empty node copies a peer's metadata only if its seeds name it as a control node.
- **Test:** `tests/process/restore/test_empty_control_majority.py`.
- **Cost:** The command runs twice on each empty node.
- **Second fix:** an independent test found that the command failed forever if only a node outside the control group had the latest metadata. An empty node
  knows only the control nodes, and now accepts their older metadata if none has the latest.
