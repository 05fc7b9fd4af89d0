# Bug 1218: a second boot before the registration hid a restore

- **Found by** an independent test.
- **Symptom:** A node booted on a restored disk, without its other disk, with another `shard_count` and without a network. The next boot registered, and its sole replica reused offsets.
- **Cause:** The first boot raised the WAL positions. `boot-positions` keeps the earlier ones only as sums, and only for one disk ID. By reading, entries from peers
  raise them too if the first boot reaches no control quorum.
- **Fix:** Every boot without proof stores each volume's positions in that volume's file `volume-positions`. The node reports those until its stored metadata has its registration.
  The file's checksum covers the metadata, so the registration makes it void, also that of an older release.
- **Rejected:** More fields in `boot-positions`, which 1.6.0 would read as positions. A second node file, whose frame 1.6.0 would not convert in a revert.
- **Wrong first version:** It reported the present positions of all volumes after the registration. A volume that had failed before it stored that metadata kept a valid file,
  and its return counted as a restore (simulator seed 825). Each volume now stays at its stored positions until it has the metadata.
- **Cost:** One small synced write for each disk at a reboot.
- **What remains:** A snapshot from before the finalize to format 8 registers without volumes, so a new disk ID delays its detection until the node has raised its format level.
- **Tests:** `VolumeRestore.IsDetectedAfterAnUnregisteredBootWithAnotherShardCount`. `VolumeRestore.IsNotSuspectedAfterInterruptedBootsWithOtherShardCounts` shows that the file causes no false detection.
