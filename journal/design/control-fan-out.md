# One control primary for 1,000 nodes

## Problem

Every node needs the metadata and the leader table, and the control group needs liveness and in-sync
sets, with no all-to-all traffic. The design allowed per-rack relays if one node could not keep up.

## Decisions made by reasoning

- **The log holds decisions, not requests.** If replicas ran placement and validation, every change to
  a heuristic would be a format change. With deltas of whole records, the entry, the snapshot, the
  message to nodes and their cache file are one type.
- **Sessions, not requests through the router.** The router needs addresses, which come from the
  metadata. A session also gives push, and a closed connection marks a node down at once.
- **The leader table is compared by 256 bucket digests.** Resending 10,000 entries to 1,000 nodes after
  each control failover would be about 320 MB.
- **A producer ID block is the metadata version that registered the process.** There is no allocator to
  replicate and nothing to prefetch.

## Measurements

`python3 -m suite.fleet`, one run each, on a 32-core machine that other jobs kept at a load average of
40 to 270. Times are upper bounds. Append p99 was 86 to 199 ms with no event, so these runs cannot show
whether a control failover disturbs appends.

**First attempt: send each broadcast in one event-loop iteration,** with an empty broadcast every 500 ms
as the keepalive. It passed with 1,000 simulated nodes, where a send costs no time, and it ran with 600
real ones. With 1,000 real nodes the control group changed its primary every 1 to 2 s. The likely cause:
sending took a third of the control nodes' CPU, a burst of 1,000 sends delayed the group's own
heartbeats past the failure timeout, and each failover started the next burst.

**Second attempt:** at most 16 sends an iteration, no new broadcast before the last has left, keepalives
as answers to heartbeats, an immediate acknowledgement of Register, large reads off the event loop, and
a return to the preferred control primary only after 20 ms for each node. These went in together, so
the gain of each alone is not known.

| 1,000 nodes, 10,000 partitions, tmpfs | One iteration | Spread |
|---|---|---|
| Unwanted control failovers while creating the partitions | 17 | 0 |
| Creation until all replicas are in sync | 25.3 s | 12.3 s |
| SIGKILL of the control primary until all nodes are registered | not within 120 s | 0.7 s |
| Idle CPU of the control primary | 14.4% | 11.8% |
| Its peak memory | 128 MiB | 53 MiB |

That is below the 30% limit, so relays were not built. The second run was stopped by its time limit during
40,000 Metadata requests for a topic of 5,000 partitions; its later steps did not run.

| | 30 nodes, disk, first attempt | 600, disk, first attempt | 600, tmpfs | 1,000, tmpfs |
|---|---|---|---|---|
| Partitions | 60 | 1,200 | 1,200 | 10,000 |
| Creation until all are in sync | 0.4 s | 3.4 and 4.3 s | 1.8 s | 12.3 s |
| Median connections of a node | 14 | 13 | 13 | 13 |
| Idle CPU of a node | 1.1% | 0.9% | 0.8% | 1.4% |
| Median peak memory of a node | 13 MiB | 15 MiB | 15 MiB | 24 MiB |
| Control failover until all are registered | 0.4 s | 1.0 s | 0.7 s | 0.7 s |
| SIGKILL of a primary until 30 sampled nodes name another | | 115 ms | 112 ms | |
| Cold start, from all listening until all are in sync | 0.2 s | 3.4 s | 0.9 s | |
| Rebalance onto a sixth more nodes, under load | 0.6 s | 11.6 s | 2.2 s | |
| Longest append stall in that rebalance | | 8.2 s | 0.8 s | |

The histories of the completed runs had no violation. The 8.2 s stall came at a load average of 257 with
700 nodes on one disk; its cause was not isolated. In the simulated environment, the median idle node
sends 16.1 kB/s at 30 nodes and 15.7 kB/s at 1,000.

## On a quiet machine

[fleet-figures.md](../measurements/fleet-figures.md#one-machine) has the figures. They show that a control failover does not disturb
appends. The rebalance remains the most expensive operation, because one machine pays for every node's copy of
each change.

- Each new membership is its own delta, and every node copied the topic's partition list for each. In a rebalance
  from 600 to 700 nodes on 12 cores, that was 3.7% of the profile's samples. `f48833c` copies it once for each
  update. The rebalance took 3.9 s before and 2.9 s after, in one run each; two earlier runs beside more load had
  taken 11 s and 41 s, so that difference proves little.
- From 1,000 to 1,166 nodes with 10,000 partitions, one run ended when `rebalance status` reached no control
  primary, and one at its time limit. Planning on the primary's event loop was the first suspect, wrongly: it takes
  47 ms. With 300 nodes and 10,000 partitions on 12 cores it took 41 s, the cores were 3% idle, and the profile was
  flat; `make_snapshot`, for the metadata file, was the highest of vrlog's functions. The large case was not
  profiled. A log of deltas instead of that file would be a format change.
- The ratio of bytes moved was 1.07 to 1.98 when the load began only seconds before the rebalance, and 0.77 to
  0.96 after the benchmark's earlier steps had stored data. The likely cause is that the plan sees almost empty
  partitions, while the ratio uses their sizes afterwards.
- With TLS, 400 of 40,000 clients in 40 low-priority processes lost their connection, which is one process's limit
  of concurrent handshakes. It probably got no CPU within `authentication_timeout`. The benchmark now uses fewer
  processes; its one run at that size reached its time limit in the burst.

## Remaining costs

- Placing a topic and planning a rebalance run on the control primary's first shard.
- Every node receives every leader change, so a cold start sends nodes times partitions entries.
- With no control quorum, a node whose clients ask for all partitions asks all their leaders, at up to 200
  lookups a second.

## Bugs that tests found

- A node with too old a build was never refused: the refusal was encoded in the version that it could not
  read. The reverse happened to a node that had missed a revert. Both now use the peer's highest version.
- An emptied node whose only seed was itself never joined. It now asks the peers that connect to it.
