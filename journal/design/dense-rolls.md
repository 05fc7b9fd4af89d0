# Rolls of dense nodes at a real rate

[dense-rolls.md](../measurements/dense-rolls.md) has the set-up, and what waited in 1.6.0. Every figure is one run on a shared machine whose load average was 85 to 220, and whose
steady p99.9 varied from 49 to 397 ms between runs. **Counts and the order of phases are usable; the latencies do not show a gain or a loss.** Most changes were measured only together.

## Changes

| Problem | Change | Gain | Cost |
|---|---|---|---|
| A share of the entry cache holds a few entries, so a short absence needs state transfers | A primary keeps a member's complete backlog up to a 32nd of `entry_cache_size`, while the shard's excess is below four times that setting | Transfers of an upgrade: 268 to 120. Of a restart: 312 to 255. | Up to 64 MiB more on a shard while a member is absent |
| A transfer's last chunk waited behind the first chunks of all others, for up to 20 s, and the donor keeps the following entries for 3 s | A transfer that has its snapshot goes first | None was seen: with 3,000 transfers, most still ended in the last quarter | |
| The successor replayed the whole WAL, 199 MB, and moved it to overflow files in an iteration of 190 to 394 ms | A dense shard takes final checkpoints of the replicas with a thousandth of the WAL or more | Longest iteration of the successor: 48 ms, and no overflow | The syncs of those replicas, within the existing 1.4 s |
| Primaries returned to a node that its rejoin had saturated | They wait until no group of the shard lags or awaits a digest there, for at most five steps | The return begins after the rejoin has ended | It begins 1 to 7 s later |
| Each peer returned primaries at a rate meant for two peers: 2,500 a second among four nodes | The rate for each target is divided by its peers, for two steps in all | By arithmetic, 830 a second in a cluster of any size | 2.7 s more among four nodes |
| The checks of a drain and of a catch-up listed thousands of replicas every 5 ms, 3 to 7% of the shard | The interval is a sixteenth of the wait so far, up to 100 ms | Not measured | A wait ends up to 6% later |

None needs a format. Each works beside 1.6.0, on the node that has it. A predecessor of 1.6.0 takes no final checkpoints.

With all of them, one run of `dense-topic-upgrade` had a p99.9 of 54 ms against a steady 50 ms, a longest stall of 93 ms, and no error. Its longer upgrade took 21.4 s. It lacked the later changes of the segment
cache, and 1.6.0 did not run beside it.

## What failed

- **A reserve of the write buffer for primaries** ended the stalls of seconds: with every partition active, the longest append fell from 3,612 to 333 ms, and it was back at 4,908 ms without it.
  It was not committed, because the segment cache now ends a backlog without writing every log, which removes the cause.
- **The first backlog limit, of twice the cache and for any backlog,** left 3,071 of 3,976 transfers. A group that had dropped an entry filled its limit again, to no purpose. With every partition active and an absence of 9 s,
  the present limit still left 3,104: the backlog is several times the cache.
- **Waiting for the drain's sweep instead of scanning** let the drain time out, because the sweep continues over the backups long after the last handover.
- **Holding the primaries back without a slower pace** made it worse. They then all returned within 2 s, and one append took 285 ms.

## Options that were not built

| Option | Why not |
|---|---|
| The returning node is unwilling to lead until it has caught up | Its own load would pace the return, but it costs another heartbeat in every group, and after a cold start every primary would move to the first node that is ready. |
| Primaries return when the restart permit ends | A restart has no permit, and the next node's drain would overlap the return. |
| A restarted member asks for the entry behind its log, instead of that behind its commit point | There was no time to test it. By reading, it explains most remaining transfers: a member that exits before it learns that its last entry is committed asks for that entry, and no peer keeps what every member has. |
| Catch-up from the donor's WAL | See [catch-up-without-wal-reads.md](catch-up-without-wal-reads.md). |

## 100,000 partitions on 30 nodes

One run each, on 12 cores and tmpfs, with 5,000 appends/s to 1,000 of the partitions. "After" had the return in one step.

| Longest stall, ms | No event | Upgrade | Crash | Its start | Crash of the control primary |
|---|---|---|---|---|---|
| 1.6.0 | 28 | 29 | 65 | 30 | 483 |
| After | 23 | 37 | 50 | 30 | 389 |

Only the control primary's crash is near the target of 400 ms, and nothing was changed for it. The next control primary had iterations of up to 31 ms and appends of 129 ms, while it also took over its share of 3,333 groups.

## What stands in the way of the targets

| Target | Obstacle | Measurement |
|---|---|---|
| p99.9 of twice the steady one | An event adds work to shards that have no idle time. A handover is two durable writes and about ten heartbeats on each of three nodes, and a client with five requests in flight multiplies the latency. | At 1,600 handovers a second, the mean append on the server took 7 to 18 ms instead of 2, and the client's p50 was 25 to 74 ms. |
| A stall of 50 ms | The successor takes its clients after 5 s, caught up or not. | Appends of 43 to 48 ms at that moment, in three runs |
| | The predecessor's exit, and the successor's first move to huge pages, fall into the return. | The main thread took 10 to 14% of a core then, and appends up to 54 ms. Neither was isolated. |
| | A stopping node's consumers ask the others for thousands of partitions at once. | Iterations of 13 to 41 ms |
| 20 s for an upgrade | Background jobs get a sixteenth of a saturated loop. | 22 s with 13,400 replicas. With every partition active and the client behind, 72 to 134 s, and the drain can reach its timeout of 5 s. |
| | The node is absent for 5 s, of which closing takes 2 s. | A third of the closing is waking threads for empty disk queues. |
| No long iteration after a crash | A crashed node still replays its whole WAL, and can overflow it. | See above. |
