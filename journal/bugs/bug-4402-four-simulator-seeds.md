# Bug 4402: four of 200,000 simulator seeds failed on 1.5.0

Each fix was also applied to the code of 1.5.0 (`f27beb82`). There each seed's log is unchanged up to its cause, and the seed then passes.

| Seed | Cause | Fix | Test |
|---|---|---|---|
| 91019856 | A finalize completed while a node had a standby at the old format, because the conversion check visited only running replicas. A build without that format refused the disk. | Every durable record of the store counts, unless its partition is sealed. That includes a replica that moves between disks. | `Volumes.FinalizeWaitsForAStandby` |
| 91150521 | A node had run on disk A, and then on B with a new disk ID. A boot inspected both, failed to write B, and started again with A alone and its retired ID. The control group made it restart as restored. | A boot that loses an inspected volume takes a new disk ID, and keeps no proof. | `Volumes.FailureOfTheNewerOneDuringABootIsNoRollback` |
| 91020096 | No defect of the product: [bug 539](bug-539-slow-verify-in-simulation.md). | The simulator accepts a late result. | The seed |
| 91052603 | No defect of the product. One log ended with a reconfiguration that added node 4, which then lost its checkpoint, and all nodes rebooted. The next epoch may have committed with node 4 and a member that was restored since, so the group asked for `attest-disk`, as in [bug 413](../../docs/known-issues.md). The simulated operator attests only for a lost member, and node 4 was not one yet. | That operator also counts a member that a pending reconfiguration adds. | The seed |
