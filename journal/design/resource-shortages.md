# Shortages of resources

## Problem

Release 1.2.4 knew one shortage: free bytes. Defects F1 to F4 and C8 each turned another one into an exit,
a node that could not boot, discarded replicas, or a healthy status over failing appends. Going through
the system calls found more: a refused thread ended the process through an uncaught exception, a full log
pipe blocked the shards, `RLIMIT_FSIZE` raised SIGXFSZ, and a segment write that hit a quota refused appends
without telling the space monitor.

## Decisions

| Question | Options | Choice |
|---|---|---|
| How a problem reaches `cluster status` | A field of `NodeReport` in format 4; the existing map of replica problems | The map, keyed by partitions of the control topic that do not exist. A new field would stay empty until finalize, and 1.2.4 stores and ignores these keys. |
| Slow DNS | A longer handshake timeout; a timeout that excludes DNS; a cache | The last two. A longer timeout slows failure detection and still has a limit. Without the cache every reconnection takes a lookup, and none succeeds while the name servers are down. A connection waits 20 ms for a fresh answer, so a moved host is normally found at once. |
| Inodes for the metadata file | The shards' reserve; one of its own; `RENAME_EXCHANGE` with a permanent second file | Its own. Pending checkpoints and directories take released inodes first, and a deletion frees nothing until this file is replaced. The exchange would keep old credentials on disk. |
| ENOSPC on an overwrite | Exit; unshare the WAL periodically; repeat the write | Repeat it. The rule against retries is about lost dirty pages, and a direct write has none. Unsharing locks the file against appends. A record batch resumes at the failed copy, so two copies are never torn together. The reserve is now `fallocate`d, because a reflink copy shares written zeros and deleting them frees nothing. |
| EMFILE on a file | Treat it as a full disk; wait in the worker thread | Wait. A directory sync opens a descriptor too, and its errors are final. |
| No thread | One rescue thread for all pools; one thread for each pool at boot | One for each pool. A lookup or a stalled write would block a shared one. |
| Blocked log | A writer thread; `poll` before each write, with a backlog | `poll`. With a thread, the last lines before a crash are lost. `poll` cannot protect against a file on a stalled file system, so a thread writes a file on another file system than the data. On the same one, a stall stops the node anyway. |
| A changed `shard_count` or `wal_size` | Refuse every difference; refuse only a value that is set | The second, so a configuration that omits them, or changes `profile`, still boots. |

The alternatives were rejected by reasoning, not by measurement. None of this is on the append path.

## What failed

The first version released the whole reserve at once. On XFS with a reflink copy, the segment writes of a
boot's replay took all of it, and the node then waited for space for its WAL and served no read. Pending
segment writes could starve the metadata file in the same way on any file system. Two thirds of the reserve
are now kept, and released 256 KiB at a time for those two kinds of write.

## Alerts

The rules had been tested only against invented series. `VrlogPartitionUnavailable` and `VrlogNodeDown` used
gauges that only the control primary exports, so neither could fire with two of three nodes down, and a
stalled disk adds no sample to the latency histogram. `test_alerts.py` evaluates the rules on the metrics of
real nodes in each of these outages.
