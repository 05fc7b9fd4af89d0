# Bug 479: with no free byte, a node applies no more metadata

- **Found by** an independent test. Release 1.4.0 has it too.
- **Trigger:** another program takes every freed block of three disks (`keep_disks_full`), and each node is killed and started.
- **Symptom:** in 8 of 11 runs, one to three nodes kept the segments of a purged topic and an old `metadata_version`. With a
  majority of such nodes, `topic delete --purge` fails. They continue once the operator frees space. Without the restarts: 0 of 3.
- **Cause:** a node applies metadata after `MetadataWriter` has written a new file. `replace_node_file` releases the reserve in steps of
  256 KiB until that succeeds, and the other program can take each step first. No restart is needed: on a loaded machine, the 4 MiB
  of three nodes were gone after three changes. Each restart of any node uses a step too.
- **Fix:** a node keeps four allocated spare files. Without space it overwrites the smallest that fits, swaps it with the old file by
  `renameat2(RENAME_EXCHANGE)`, and zeroes the old content. No block is freed. Every release ignores the zeros after a frame.
- **Rejected:** one spare, because after the first exchange it is the old file, too small for metadata that grows. Cutting the spare
  to the frame's size, because that frees blocks. Spares for every write, because the ordinary path is proven and needs no exchange.
- **Limits:** metadata that outgrows the spares (two to four times its size when there last was space, at most 4 MiB), a file that does
  not exist yet, and a file system without the exchange still use the steps of the reserve.
- **Tests:** `SmallDisks.NodeAppliesMetadataWhileAnotherProgramTakesEveryFreeByte`, in which every disk operation first takes all free
  bytes, and `tests/process/disks/test_full_disk_blocks_metadata.py` on ext4.
