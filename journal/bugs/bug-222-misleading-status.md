# Bug 222: status and figures that mislead

It was found by reading the documented limits, and has three cases.

**`stored_bytes` counted uncompressed batches,** and placement relies on it. The segment table now keeps each file's size, from the writer, a repair or a rewrite, and a background job
measures the files of earlier boots. A partition with compressed segments reports that sum, if it is below the size of its batches. The test is
`tests/process/damage/test_stored_bytes_of_compressed_segments.py`. The cost is one `open` for each such partition's segments after a boot. No metric shows blocks that stay uncompressed.

**Damage in the unused part of the WAL** made a damaged member of a node that crashed with its head there. It no longer reproduces, since the fix of bug 111 stores the exact
end of the WAL. `tests/process/damage/test_damage_in_unused_wal.py` keeps it so.

**A status page that opens during a roll** has no previous rate for the nodes that have just restarted, and showed a false drop. A page whose first response
has a permit holder now charts no throughput for 7 s, by when it has a rate for each of them. That wait is the cost. The test is
`test_page_that_opens_during_a_roll_shows_no_false_drop`. Cumulative counts in `NodeReport` would avoid the wait, but need a format.
