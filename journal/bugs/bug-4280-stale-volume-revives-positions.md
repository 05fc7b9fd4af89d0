# Bug 4280: a stale volume made another one's stored positions valid again

- **Found by** the simulator (seed 1434), after a change of the segment writes had moved its history. The bug came with the fix of [1218](bug-1218-second-boot-hides-restore.md), so no release has it.
- **Symptom:** A node with two disks booted on the first alone and registered, then on the second alone without reaching the control group, and then on both. The control group refused it for
  "lost completed writes", although no disk had been restored.
- **Cause:** A registration makes `volume-positions` void by changing the metadata. The last boot took its node files from the second disk, whose metadata was still the old one,
  so the first disk's file was valid again. The node registered the positions of two boots ago.
- **Fix:** The other volume's metadata validates the file only if the volume's own metadata is no newer.
- **Cost:** If that last boot itself ends before it has copied the node files, the next one registers the volume's present positions instead of the stored ones.
- **Test:** `VolumeRestore.IsNotSuspectedAfterAnUnregisteredBootOnAStaleVolume`
