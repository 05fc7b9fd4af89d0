# One WAL position for each volume

**Problem.** The control group detected a snapshot restore by one sum of WAL positions for each shard, valid for one disk ID. A busy volume outweighed the loss of
another ([174](../bugs/bug-174-busy-disk-hides-restore.md)), and an absent one changed the ID ([171](../bugs/bug-171-absent-disk-hides-restore.md)). Both reused offsets.

**Decision.** From format 8, `NodeReport::volumes` has each volume's `directory_id`, which outlives disk IDs, with its positions at boot and now. The witness keeps each
volume's last report with the process that sent it, and so its generation, also for the last 16 absent volumes.

Positions decrease legitimately once a restore is known. The disk ID used to mark that. Now the volume's `restore_count` does, and a flag for a boot that has just marked it.

| Option | Why not |
|---|---|
| Registering with the previous disk ID too | An intact disk that returns alone also has a retired ID, and it does nothing for a busy disk. |
| Only `restore_count` | A snapshot holds an old count. Its nth restore would need n restarts to pass the witnessed one. |
| Only the flag | A crash before the registration forgets it, so the volume would be marked twice. |
| Boot positions in `Register` | A snapshot from before the finalize registers at format 7. In the report they arrive with a later heartbeat, which then ends the session. |
| Replacing the sums | Formats below 8 need them. |

**Limits.**

- A snapshot that is newer than the last report, as before.
- A snapshot from before the finalize is detected only after its node has raised its format level, and its replicas may have acted by then.
- Peers still compare sums in their heartbeats. They are the only witness while the control group has no quorum.
- Above 32 nodes, a node's positions can be 10 s old if it fails together with the control primary ([1217](../bugs/bug-1217-unreadable-disk-hides-restore.md)).

The file `boot-positions` holds only the sums. Each volume keeps its own positions in `volume-positions` ([1218](../bugs/bug-1218-second-boot-hides-restore.md)).

The cost was not measured. A report grows by two positions for each shard and volume.
