# One format for large state, many disks and compression

## Problem

Four limits of release 1.2.4 come from what it stores, so no tuning removes them.

| Limit | Cause in the format |
|---|---|
| 40,000 producers on 96 partitions stall a shard for 1.1 s, and write 100 times their records | A checkpoint and a digest are one serialization of the whole state. |
| 10,000 active partitions have a p99 of 89 ms | Freeing WAL space takes a segment sync, a checkpoint file and a directory sync for each group. |
| A node uses one disk, and its shard count is fixed | A replica's shard is a hash of its group. |
| JSON telemetry takes 1.06 bytes for each byte | A segment stores each batch by itself, and its name is its only metadata. |

Separate formats for these would each need their own finalize, revert and power-loss tests, and each
would move the same files again. This entry fixes what they share. It was reasoned before any part was
built; each part's own entry has its measurements, and says where it departs from this one.

## Versions

| Format | Adds |
|---|---|
| 5 | Everything below. Its builds read segment layout 3, and write none. |
| 6 | Nothing but writing layout 3. |

A layout is written only when the previous release reads it, so compression needs the second number. Every
other byte of format 5 is converted by `upgrade revert`, which therefore reaches format 3 unless layout 3 is retained.

## Ownership of bytes

A *volume* is one data directory. A *store* is a WAL, a record table and a checkpoint log on one volume, with the
segments of its replicas. Nothing that a replica needs lies outside its store, so a failed volume costs only its
own replicas. Node-wide records and files have a copy on every volume.

The record tables are the shard map: a replica belongs to the store whose table names it. A second list would
have to agree with them after every crash. Threads are no part of the format, and no message depends on the
receiver's map. The directory of an older format is the special case in which the map equals the hash, so
finalize moves nothing; revert must restore that case, or name what prevents it.

## Checkpoints

A checkpoint is a chain: one base, then deltas. `CheckpointId::content_checksum` covers the chain, so the
durable record keeps its layout and still names exactly one state.

- A state machine yields the rows that changed since its last checkpoint. It writes a new base when the deltas
  outweigh the old one, from a frozen copy that another thread encodes. Storage treats both as opaque.
- The same frozen copy yields the whole snapshot of formats 1 to 4, so a cluster that is not finalized also
  loses its stalls.
- A digest is a sum of row checksums, kept current as entries apply. It does not depend on when each replica took
  its checkpoints.
- A store appends the checkpoints of all its groups to one log, and one sync covers a batch of them.
- A checkpoint can carry the records that no synced segment holds yet. A slow partition then needs no file
  operation of its own until it has enough data.

## Segments

A manifest with a generation names a log's files and the offset range of each. A file is replaced by writing
its successor and then the next generation, which compression needs now and compaction would need later.

Layout 3 is a series of independently compressed blocks. Each states its offsets and has its own checksum, so a
seek or a repair touches one block. Replicas agree on the restored batches and never on the compressed bytes,
which keeps the zstd version out of digests and `cluster verify`.

## Messages

Handovers of many groups, health reports, quotas and metadata deltas add message types and fields to format 5.
A roll from 1.2.4 runs at format 3 from start to end, so whatever needs no new byte must not wait for format 5.

## Rejected without building

| Option | Reason |
|---|---|
| An embedded key-value store for the state | It has its own threads, files and recovery, which the simulator cannot run and the damage rules do not cover. |
| Checkpoints of fixed pages | Producers append in no order of their IDs, so between two checkpoints nearly every page changes. |
| One WAL for all volumes | Its disk's failure would cost every replica of the node. |
| Deriving the producer table from segments at boot | Boot time would grow with a day of records. |
