# Bug 4235: the memory limits ignore the number of disks

Open.

- **Found by** an independent test: one shard with 24 data directories and a limit of 1 GiB used 1,061 to 1,083 MiB in its boot after SIGKILL, and with one directory 59 MiB. The limit was not enforced, so no kill was observed.
- **Cause:** `fit_memory` counts three caches once for each shard, but each disk has its own. A boot holds all WALs in memory, but `choose_wal_size` never goes below 128 MiB,
  and `choose_shard_count` ignores the disks: 16 shards on 24 disks get 48 GiB of WALs with 32 GiB of memory.
- **Proposed fix:** Multiply those caches by the number of directories, and choose fewer shards while the WALs exceed the memory.
- **Test:** `Sizing.WalsOfAllDisksFitIntoMemory`.
