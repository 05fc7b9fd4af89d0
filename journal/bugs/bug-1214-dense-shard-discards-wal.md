# Bug 1214: a shard with over 87,381 replicas discards its intact WAL at the next boot

- **Found by** an independent test: 88,000 partitions on one shard, and a plain restart. The partitions handed out offset 0 again.
- **Cause:** `ReplicaCatalog` grew the record table by half without a bound, here to 131,656 slots. The boot accepted 131,072, read only 64 MiB of each copy,
  and took a record outside its range for damage, so it formatted a new WAL.
- **Fix:**
  - A table grows to at most 131,072 slots, which 1.5.0 and 1.6.0 read. A replica that finds no slot waits for the deletion of another.
  - The boot reads larger tables. If their excess slots are free, which they are unless over 131,071 replicas existed at once, it lowers the count in the shard record.
    The next boot truncates the files, so no crash leaves a count without its slots.
  - `node upgrade` and `upgrade start` refuse 1.5.0 and 1.6.0 while a table is larger.
  - An intact shard record with any value outside its range refuses the boot, and changes no byte.
- **Rejected:** only refusing the rollback. A rollback by stop and start has no preflight.
- **Tests:** `DenseShardTest.*`. The refusal is tested in the storage library, and not through `node upgrade`.
- **Cost:** none on the append path.
- **Not done:** a comparison of every other decoder's bounds with its writer. A change of `shard_count` that merges over 131,071 replicas into one shard still makes a larger table.
