# Bug 491: `node upgrade` beside an idle hung disk ended the node

- **Found by** an independent test.
- **Symptom:** One of two disks hangs while its replicas have no appends. `node upgrade` closed the other disk's replicas for 30 s, and then the process exited with `no answer within 30 s`.
- **Cause:** The release of the storage could take 30 s. A hung disk is failed only after `disk_failure_timeout`, also 30 s, from the release's own write.
- **Fix:** In a takeover of a node with several disks, the release may take both periods. A stop has no successor, and keeps its limit.
- **Cost:** None. The node's replicas are still closed until the disk has failed.
- **Test:** `tests/process/upgrades/test_upgrade_beside_hung_disk.py`. It takes 40 s, because it must outlast the former limit.
