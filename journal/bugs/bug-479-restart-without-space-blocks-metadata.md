# Bug 479 (open): with no free byte, a node applies no more metadata

- **Found by** the `stalls` tester. Release 1.4.0 has it too.
- **Trigger:** another program takes every freed block of three disks (`keep_disks_full`), and each node is killed and started.
- **Symptom:** in 8 of 11 runs, one to three nodes kept the segments of a purged topic and an old `metadata_version`. With a
  majority of such nodes, `topic delete --purge` fails. They continue once the operator frees space. Without the restarts: 0 of 3.
- **Cause:** a node applies metadata after `MetadataWriter` has written a new file. `replace_node_file` releases the reserve in steps of
  256 KiB until that succeeds, and the other program can take each step first. No restart is needed: on a loaded machine, the 4 MiB
  of three nodes were gone after three changes. Each restart of any node uses a step too.
- **Fix:** none was attempted, for lack of time. The node would have to overwrite a preallocated file and exchange it with the
  old one, so that it never frees a block. `io::Disk` has no such exchange.
- **Test:** `tests/process/disks/test_full_disk_blocks_metadata.py`, an expected failure.
