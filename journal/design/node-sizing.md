# The shard count and buffers of a new node

## Problem

A node had one shard on any machine. With 500 records a request, one replica and data on tmpfs, `026177bd` stored 5.3, 5.3 and 4.2 million
records a second on two cores, and 8.4, 7.9 and 6.6 million on eight, of which it used 3.2. An earlier review measured 2.8 times the rate of
two cores with `shard_count = 4`. The target is 3.2. Buffers ignored a cgroup's memory limit.

## Decision

| Question | Choice | Reason |
|---|---|---|
| Shards | One for two cores, up to 16 | Frontends and segment threads need the rest. Two and three cores keep one shard, because a second WAL costs [half as much CPU again](cores.md) at a low rate. |
| Other limits | Memory, disk space and descriptors | A choice must not make a boot fail that succeeded before. |
| Many nodes on one machine | One shard if the peer address is on loopback, unless the node has at most a third of the cores | Writing `shard_count = 1` in `vrlog dev` would miss hand-made local clusters. A value `auto` in the file would stop a rollback. |
| An existing node | Keeps its count, and shows `recommended_shard_count` | A change rewrites the WALs, and should not be a side effect of an upgrade. It is no problem in the status, because the node may be nearly idle. |
| WAL size | Up to 512 MiB a shard, within a 24th of the memory and a 50th of the disk | 512 MiB [gained 14%](write-once.md#measurements) over 128. A restart after SIGKILL under full load took 1.2 s and 226 MiB instead of 0.4 s and 119 MiB, so memory limits it, and a node of 4 GiB keeps 128. |
| Memory | Fewer frontends first, then lower buffers | Dividing the limit by the cores would shrink the buffers of a container without a CPU limit to a tenth. |

A node that this release formatted with four shards was rolled back to 1.5.0, and caught up with four.

With eight cores, [the disk is the limit](write-once.md#what-stands-in-the-way). `make bench` has the case `core-counts`.

## What remains

Profiles of one node of three, on a loaded machine:

- **Batches:** copies in user space take 19%, and zstd 8.9% although the values are random. Large payloads are already sampled,
  so that share was the samples, the small columns and 1% for a new context in each block. [Both were since reduced](batched-appends.md#what-bounds-it-now).
- **Single records:** the kernel takes 48%. The largest function is `ProducerRows::add_batches` with 5%, then copies with 3.3%. Nothing was changed.
