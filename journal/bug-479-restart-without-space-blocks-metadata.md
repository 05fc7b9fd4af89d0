# Bug 479 (open): after a restart with no free byte, a node applies no more metadata

- **Found by** the `stalls` tester. Release 1.4.0 has it too.
- **Trigger:** another program takes every freed block of three disks (`keep_disks_full`), and each node is killed and started.
- **Symptom:** in 8 of 11 runs, one to three nodes kept the segments of a purged topic and an old `metadata_version`. With a
  majority of such nodes, `topic delete --purge` fails. They continue once the operator frees space. Without the restarts: 0 of 3.
- **Cause, inferred and not traced:** a node applies metadata after `MetadataWriter` has written a new file. The boot releases
  the reserve for that file, and the other program takes it. Other changes, such as revocations, would then wait too.
- **Fix:** none was attempted, for lack of time. The metadata file could be preallocated and overwritten, or the reserve
  released in steps.
- **Test:** none. The symptom depends on a race with the other program.
