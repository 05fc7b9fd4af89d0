# Changing the shard count without a refill

## Problem

A replica's shard is a hash of its group, and its WAL entries, record and checkpoint lie in that shard's files. Another
`shard_count` therefore needed an empty directory, and hours at reduced redundancy for each node.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Verdict |
|---|---|
| A stored map, as [format-5](format-5.md) planned, with new shards only for new replicas | A node of the reference fleet has 6 to 10 replicas and rarely gets another, so more shards would stay empty. Every thread would need the map on the request path, and a revert would have to undo it. |
| More stores than threads | Each WAL has its own writes, which gives up the batching that makes one shard the default. |
| Moving replicas between running shards | Requests and frames in flight would have to follow each replica. |
| **Rewriting the small files at boot** | The hash stays, and the result is an ordinary directory of any format. |

The boot writes the new WALs, tables and checkpoint logs under `resharding/`, commits them with one write of the node record,
and renames the replicas' directories. Only the unfinished state needs format 5, which makes older releases refuse it.

## What had to be kept

- Peers and the witness take a lower WAL position or record sequence for a rollback, so each new shard starts above all old ones.
- The proofs of freshness move to the new slots in memory. A crash in between loses them, which is safe.
- The first version told old shards from new ones by which were still staged. If damage removed a staged shard, the old one would have
  served under its name, with groups of other shards. Each old shard now gets a marker file.
- The simulator restored only a record table from before the change, and two shards then ran the same member. A boot now refuses a shard
  that has a group of another.

The simulated disk treated a rename between directories as two independent changes, with which no directory can be moved safely.
ext4, XFS and btrfs commit it in one transaction, and the model now does too.
