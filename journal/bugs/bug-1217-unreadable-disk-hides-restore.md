# Bug 1217: an unreadable disk hid the restore of the control primary's other disk

- **Found by** an independent test.
- **Symptom:** The control primary rebooted with one disk restored and the other unmounted. Its sole replica served, and reused the offsets of 100 acknowledged records.
- **Cause:** The boot takes a new disk ID, for which the peers know no position, and their sums would lack a disk anyway. The control primary keeps each disk's
  position in memory, and commits it every 10 s or when the node goes down. Nobody commits the primary's own when that node fails.
- **Fix:** The primary commits the positions of nodes with several disks, or with a failed one, every 500 ms. Above 32 nodes it does so only for its own.

| Option | Verdict |
|---|---|
| Positions of each disk in the peers' heartbeats | It needs a format. |
| The peers' sum, less the absent disk's last committed position | It cannot tell a restore from writes to the absent disk, so intact sole replicas would wait. |
| A sole replica waits after every reboot without a disk | It undoes [4851](bug-4851-alternating-volumes.md). |
| Every node's positions every 500 ms | 20 times the bytes in the control log of a large cluster, for a case that needs a second failure. |

- **Cost:** Two more small control entries a second in clusters with several disks on a node, beside the 1.5 that confirm the quorum. None while the control group's disk is full.
- **What remains:** Writes after the last report, as with one disk. Above 32 nodes, the last 10 s of a node that fails together with the control primary.
- **Test:** `VolumeRestoreOfControlPrimary.IsDetectedBesideAnUnmountedVolume`.
