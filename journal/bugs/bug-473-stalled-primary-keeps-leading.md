# Bug 473: a node with a stalled disk kept leading its idle partitions

- **Found by** an independent test.
- **Symptom:** every append to such a partition timed out for as long as the disk stalled.
- **Cause:** a replica detects a stall by its own writes. Once other groups had filled the WAL queue, the primary admitted no
  request, and so never had a write.
- **Fix:** a primary that has waiting work and no write of its own proposes one barrier if a write of its disk is older than
  `failure_timeout`. It then hands over like a busy one. Handing over all groups at each stall was considered: a short stall would
  cause thousands of view changes that nobody waits for.
- **Test:** `tests/process/disks/test_stalled_primary_keeps_leading.py`.
- **Cost:** one entry for each such group and stall. The first append waits one `failure_timeout` for the handover.
