# Writing large batches once: a design, not built

## Problem

Each replica writes a batch to the WAL and again to a segment. With 500 records a request, 1.5.0 uses 95% of the device's bandwidth, and
its segment threads take 48% of the CPU. Segments on tmpfs, which bounds the gain, raised the rate by 16% with two cores a node and halved
the device's bytes. On a volume that is limited by bandwidth, the rate should nearly double. [segment-writes.md](segment-writes.md) has a first prototype, without recovery.

## Options

| Option | Assessment |
|---|---|
| Keep the WAL's files, and index them by partition | One sequential write. Retention, compaction, moves and repair all work on one partition's files, so each would need garbage collection across partitions, and a revert would rewrite every record. |
| Clone the WAL's blocks into the segment | ext4 cannot, and each WAL sector has a header inside the batch. |
| Write the batch to its segment first, and a reference to the WAL | Segments keep their format. It needs one flush for each partition instead of one for the shard, and segments that hold uncommitted blocks. |

The third is proposed, for entries of at least 128 KiB. Below that, the flushes cost more than the bytes: at 32 KiB the prototype doubled the device's writes.

## Design

1. **Round 1** appends the entry's batches to the segment as uncompressed blocks, and syncs it. Offsets are already assigned, because the entry has its `end_offset`.
   An entry qualifies only if every earlier entry of its group is applied or was stored this way, and applying it stores its batches unchanged. A duplicate, a refused batch or a small predecessor sends it through the WAL.
2. **Round 2** writes a *reference* to the WAL: the entry's frame without the records, with the segment, position and checksum of the blocks. It is small, so it [has a copy](one-flush.md) and takes one flush.
   A large write takes two rounds today, so the latency does not rise.
3. **The order replaces the end block.** A reference proves that its blocks were complete. Boot takes a bad block with a reference for a lost entry, which the peers repair, and truncates blocks without one.
4. **Applying** only advances the segment's committed end. Readers, digests and retention stop there.
5. **A view change** that replaces the entry must keep it until the new log is durable. It first copies the uncommitted entries to the WAL, as a relocation does, and then truncates the segment.

| Concern | Answer |
|---|---|
| Boot time | Boot reads referenced blocks above the checkpoint. References must count against the WAL's capacity with their full size, so that this stays bounded by `wal_size`. |
| Compression | The blocks are stored plain. The deferred compressor may rewrite a closed segment, and should skip one whose first blocks do not shrink. |
| Compaction | It reads only committed offsets, so it sees no difference. |
| Format | The reference is a new WAL frame, and needs a format. A revert takes a checkpoint, after which no reference is left and 1.5.0 reads the segments. |
| Full disk | Round 1 allocates space, which a WAL write never does. On `ENOSPC`, the entry goes through the WAL. |

## What to measure first

An append to a segment changes its size, so each sync also commits the file system's journal. If that takes longer than a WAL write with 24
partitions at once, segments must be preallocated, and the gain shrinks to volumes that are limited by bandwidth.
