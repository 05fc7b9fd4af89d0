# Suspected disk bugs that needed no further fix

Each was checked by reading the present code. None was reproduced on it.

| Suspicion | Result |
|---|---|
| Beyond `max_open_files`, a segment is closed with dirty pages, and Linux forgets a failed writeback | A job without a permit now writes back every byte with `SYNC_FILE_RANGE_WAIT_AFTER` before it closes the file, and an error is fatal. |
| A corrected block is compressed to another size, and displaces a damaged successor | [Bug 105](bug-105-repair-destroys-correctable-block.md): the corrected bytes keep their size and position. |
| A leftover `.expired` marker raises the start; `cluster verify` skips restorable topics and passes empty replicas | [Bug 139](bug-139-leftover-expiry-marker.md) and [bug 244](bug-244-verify-omissions.md). |
| A damaged checkpoint part is rewritten only days later | The scrubber verifies every checkpoint in the log right after the log, before any segment. |
| The scrubber's reads come from the page cache | It opens the WAL, checkpoint files and segments with `O_DIRECT`. |
| `incoming/` outlives an interrupted move | [Bug 520](bug-520-interrupted-move-leaks-files.md). |
| `SegmentCopier` compares ctime with the wall clock | The comparison only selects the files to copy early. The last pass skips a file only if its inode, size and ctime are all unchanged. A write could hide only if the clock was set back, and the write then fell into the very tick of the earlier one. |
| A deleted `segments/` directory is not created again | [Bug 460](bug-460-deleted-partition-directory.md). |
