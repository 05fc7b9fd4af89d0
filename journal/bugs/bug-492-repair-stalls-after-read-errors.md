# Bug 492: a repair repeated one chunk forever

- **Found by** the simulator, in one of 200,000 seeds: 6094478 at `a61dc20e`.
- **Symptom:** A primary with a damaged segment logged `repair_waiting` during an outage of its disk's reads. It was still damaged 85 s later, although both backups were
  intact. Since [bug 164](bug-164-health-ignores-damage.md) that kept the cluster from being healthy.
- **Cause:** The repair of offsets [0, 44) failed, so the round continued at 44. The file had grown meanwhile, and a read extended the damaged range to 47. Without blocks,
  the position of batch 44 follows only from the batches before it, so its repair wrote nothing, recorded the earlier damage, and reported success. Only a failure ends a round,
  so the replica fetched that chunk again every 3 ms. Any failed round has this effect, such as one in which the intact member is down.
- **Fix:** A repair from a peer, from parity or from damaged copies counts as failed if its first offset is still damaged afterwards.
- **Cost:** A repair that finds earlier damage continues with the next donor.
- **Test:** `LastCopy.RepairsTheOthersAfterTheirDamagedRangeHasGrown`. The seed passes too.
