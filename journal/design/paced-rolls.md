# Rolls with thousands of partitions, and the control plane's share

Every figure is from one run on a 32-vCPU guest at a load average of 140 to 340, where an idle cluster already missed
the steady targets. They compare designs and are not benchmark results. "Before" already had the checkpoint log; 1.2.4
was not measured. Unless stated, the gain of each change alone is unknown.

[Later traces](../measurements/roll-traces.md) replaced the fixed rates below with a pace that depends on the number of replicas.

## A permit that never came

With 10,000 partitions at 7,500 appends/s, an upgrade waited 100 s for its restart permit, until the run was stopped.
I had expected the eight durable writes of a handover to be the limit. The cause was `is_caught_up`: it measured lag
from the last acknowledgement, so a backup of a slow partition lagged whenever one append was in flight. Some group was
always in that state. Each flap was also a report, a broadcast and a readiness check of all replicas; the functions of
that check were about a fifth of the profile. Lag now starts at the Prepare, and the permit was granted at the first request.

## Batches

A drain, a peer's reset or connection, any metadata change, a boot and the release of storage each visited every
replica in one iteration, and a tick visited 1,000. A visit is mostly cache misses, so I spread the work instead of
tuning it. `GroupSweep` visits 32 replicas at a time. Pacing the sender also paces its peers, even those of an older
release, and the handovers of a batch can share their writes of the record table. Nothing needed a new format.

| 1,200 partitions and native producers, 7,500/s, tmpfs, both runs at once; ms | Before | Batches |
|---|---|---|
| Steady p50; p99 | 3.1; 19 | 1.2; 11 |
| Roll of three nodes: p99; p99.9 | 81; 128 | 47; 61 |
| Its longest stall | 156 | 110 |
| First node: stall of the drain; release; rejoin; return of primaries | 91; 80; 88; 76 | 31; 17; 40; 86 |

The return was then the worst phase, so it now has a rate limit, and half of the replicas reconcile on each tick.
Neither change was measured.

What failed or was dropped:

- Ticks continued during the paced close, and reported 10,000 closing replicas as problems. They now stop.
- Three librdkafka producers of all 1,200 partitions had a steady p50 of 200 ms on both builds, so there is no figure for
  a stock client.
- With 10,000 partitions, one node's upgrade now finishes, in 13 to 35 s, but with stalls of seconds and request timeouts,
  also before the roll. On this machine a shard used 40% to 65% of a core with no event.
- Starting recovered replicas one batch at a time was not built: the format conversion check would overlook the others.
  They start together, and only their first heartbeats wait.

## Fetch

`adopt_wait` was the costliest Fetch function. Prefetching left it at the top of the profile, so waits are now stored in
blocks of neighbouring partitions (not measured). librdkafka has no fetch sessions. For a Java 4.4 consumer that tailed 3,000
records of 240 partitions through an upgrade, sessions cut the bytes sent from 6.2 to 0.31 MB and those received from 7.0 to
0.46 MB. The node still expands each request, so its CPU grows with the session's size.

## Control plane

- **Broadcasts.** The changes of a roll go out every 1 ms times the node count instead of 0.2 ms: by arithmetic 1,000 sends a
  second instead of 5,000, plus keepalives. The caller of an admin operation and the peers of a new process get theirs at once.
  The peers must, or the permit could end before their groups have started to compare digests.
- **Metadata responses** expired every 200 ms. They now do so only after a peer's reset or while the control group is silent.
- **The metadata file** is encoded off the event loop above 1,024 records, and moves wait up to 1 s to share a write. A second
  file of deltas would gain about 4x by arithmetic and needs a format.

| 48 to 56 nodes, 2,400 partitions, six cores, tmpfs | Before | All changes |
|---|---|---|
| Append p99; longest stall, ms | 238; 442 | 42; 90 |
| Written, MB | 2,095 | 1,475 |
| CPU of all nodes, s | 119 | 136 |
| Duration, s | 18 | 31 |

The rebalance is slower, probably because each move waits for a write twice. I kept that for the lower stalls.

## What remains

- Measure `partition-roll` on a quiet machine, and `suite.fleet` with 1,000 nodes. Neither the burst of 40,000 clients, the
  growth at that size nor a roll of 600 nodes was run.
- With 10,000 replicas, each one's share of the entry cache is 1.6 KiB. After a 2 s takeover, dozens needed a state
  transfer, and the last one ended after 20 s.
- The final checkpoints, the conversion check after each metadata change, and the control primary's check of a permit still
  visit every group in one iteration. No iteration time was measured against the 2 ms limit.
- The digests of 10,000 groups take 6 s after each takeover, which alone nearly uses the 20 s target for three nodes.
- A log of metadata deltas, and sessions that keep their cursors between requests.
