# Bug 4230: a backup with a stalled disk kept all appends in memory

- **Found by:** an independent test.
- **Symptom:** With 300 partitions and 30 MB/s, a node whose file system was frozen grew at the append rate, to 1,054 MiB in 35 s.
- **Cause:** A backup's limits were for one group: 8 MiB that is not durable, and 4 MiB of staged entries. The shard's limit on the WAL queue applied only to requests.
- **Fix:** Backups defer entries once the shard's WAL queue has four times the limit for requests, and all replicas of a shard stage at most twice `entry_cache_size`.
  A replica that has deferred entries gets a tick when the queue drains. The control group is exempt from the first limit. The same run now stays at 100 MiB.
- **Rejected:** An exemption for groups whose commit needs this member. Its entries would only wait in the same queue, and their primary keeps them anyway.
- **Test:** `SaturatedDisk.StalledBackupLeavesEntriesWithItsPeers` checks the queue. Only the run above has checked the staged entries.
- **Cost:** A backup that stalls for longer than its peers' entry caches last catches up by a state transfer.
