# Figures of releases 1.2.2 to 1.2.4

The reference set-up is three nodes on loopback with two pinned cores each, sharing one virtio disk of a
32-vCPU AMD EPYC guest. It has 24 partitions of 3 replicas, 100 B records, default settings, idempotent
producers and a tailing consumer, and every record is checked. Each figure comes from
`make bench BENCH_ARGS="--cases CASE --duration 2 --warmup 1"`, unless its section names other options.
[benchmarking.md](../../docs/reference/benchmarking.md) describes the cases. The runs are short, so tail latencies vary between them.

## Restarts

Release 1.2.2 at 22,500 appends/s through librdkafka 2.0.2 with its default back-off. Values are the median and
range of three runs (five for `roll`) under `taskset` with 12 CPUs (24 for `rebalance` and `rack-loss`). Missed targets
are bold. [fleet-figures.md](fleet-figures.md) has rolls on separate machines.

"Upgrades" and `rebalance` ran on a guest with the highest CPU priority on its host. The other cases, and "Releases"
below, ran on an ordinary guest, where those of "Other events" but `backup-loss` and `pause` used `--duration 4`.

### Upgrades

An upgrade counts from its preflight until the node's primaries have returned.

| | `roll` | `concurrent-roll` | `roll` with TLS and SASL | And with systemd | Target |
|---|---|---|---|---|---|
| Client errors and retries | 0 | 0 | 0 | 0 | 0 |
| p99 over the steady p99 | 1.35 (1.34 to 1.37) | 1.62 (1.36 to **2.17**) | 1.58 (1.54 to 1.66) | 1.69 (1.57 to 1.81) | 2 |
| p99.9, ms | 6.1 (5.1 to 6.3) | 6.9 (5.8 to 7.2) | 6.5 (6.1 to 7.2) | 8.1 (6.3 to 9.9) | 10 |
| Longest stall, ms | 9.5 (7.2 to 11.5) | 10.4 (9.2 to 10.5) | 9.7 (9.2 to 12.7) | 11.0 (10.0 to 16.0) | 25 |
| Consumer: p99 over the steady p99 | 1.42 (1.36 to 1.44) | 1.63 (1.50 to **2.15**) | 1.72 (1.61 to 1.77) | 1.73 (1.51 to 1.87) | 2 |
| Consumer: p99.9, ms | 6.7 (5.4 to 6.9) | 7.1 (6.1 to 7.8) | 7.1 (6.8 to 7.9) | 8.7 (6.9 to 9.9) | 10 |
| Consumer: longest stall, ms | 9.1 (7.2 to 10.9) | 9.1 (8.1 to 11.1) | 9.5 (9.1 to 12.3) | 9.9 (8.6 to 16.4) | 25 |
| Steady p99, ms | 1.7 (1.7 to 1.9) | 1.7 (1.7 to 2.0) | 2.0 (1.9 to 2.1) | 2.2 (2.0 to 2.5) | |
| Longest steady stall, ms | 3.9 (3.6 to 8.1) | 4.5 (3.6 to 5.2) | 4.5 (3.6 to 5.9) | 5.0 (4.7 to 12.5) | |

`concurrent-roll` upgrades all three nodes in 3.4 s (3.2 to 3.4). Each of a partition's two handovers waits for
eight sequential durable writes. systemd was a user instance of release 252.

Five runs of `roll` on a build of 1.2.3 (`4d4d730`), on the ordinary guest, had no error or retry. The p99 ratio was 1.58
(1.24 to **12.3**), p99.9 was 6.2 ms (5.4 to **30.5**), and the longest stall was 12.3 ms (7.7 to **50.2**).

The absolute limits need a host with spare CPU. On the ordinary guest, `roll` with TLS, SASL and systemd had a p99.9 of
5.7 ms (5.3 to **10.4**) and stalled for 9.1 ms (7.2 to 13.1); the plot shows the last of those runs. While the host
withheld two cores, p99.9 was above 50 ms ([details](../design/process-takeover.md#competing-for-two-cores)).

![Latency of librdkafka clients while all three nodes are upgraded at 22,500 appends/s](roll.svg)

| `client-roll`, 100 appends/s each beside that load | kafka-python | kafkajs | Target |
|---|---|---|---|
| Errors; group rebalances | 0; 0 | 0; 0 | 0 |
| p99 over the steady p99 | **2.63** (1.47 to 2.71) | **2.06** (1.10 to 2.25) | 2 |
| Highest latency, ms | 18.0 (12.5 to 23.8) | 19.1 (15.8 to 23.8) | 25 |
| Consumer: p99 over the steady p99 | **2.21** (1.20 to 2.35) | **2.17** (1.07 to 2.59) | 2 |
| Consumer: highest latency, ms | 19.2 (9.8 to 24.4) | 19.2 (15.6 to 23.7) | 25 |

Each p99 rests on a few hundred appends, so a few slow ones decide it. A second series had median ratios of 1.93 for
kafka-python and 1.82 for kafkajs, and one consumer latency of **69 ms**.

### Other events

| Case | Measurement | Value | Target |
|---|---|---|---|
| `slot` | From the drain until the primaries are back, s | 1.09 (1.07 to 1.12) | 3 |
| | The same with 1 GB retained | 1.01 (0.94 to 1.04) | 3 |
| `rebalance` | Longest stall from 3 to 6 nodes, ms | 11.0 (9.0 to 21.0) | 25 |
| | From 3 to 5 replicas | 16.9 (15.2 to 17.4) | 25 |
| `sigterm` | Longest stall, ms | 103 in every run | 150 |
| | Of the consumer | 29 (28 to 30) | |
| `sigkill` | Longest stall, ms | 124 (124 to **705**) | 500 |
| | Of the consumer | 99 (94 to 713) | |
| `new-view` | New view after SIGKILL, ms | 9.8 (8.8 to 10.6) | 50 |
| | After SIGSTOP | 542 (514 to 544) | 750 |
| `silent-failure` | After the loss of all peer packets | 536 (523 to 539) | 750 |
| | After a disk stall | 543 (527 to 562) | 750 |
| `backup-loss` | p99 over the steady p99, at the loss | 1.17 (0.91 to 1.29) | 2 |
| | At the return | 1.56 (1.35 to 1.66) | 2 |
| `rack-loss` | Longest stall when 3 of 9 nodes are killed at 67,500 appends/s, ms | 121 (120 to 128) | 1,500 |

After SIGTERM or SIGKILL, 100 ms of the stall is the client's back-off. The stall of 705 ms fits
[a race in Metadata](../design/metadata-after-leader-exit.md#reported-down-before-the-reset) that 1.2.3 fixes, but librdkafka's
[delay before it reconnects](../../docs/reference/kafka.md#metadata-after-a-node-exits) to a restarted node also causes stalls of that size. A new
view does not help a client that is connected to a paused node: librdkafka waits on the silent connection, and stalled
for all 3 s of the case `pause` (one run).

### An hour at saturation

No view changed in 60 minutes on three separate 2-core machines with TLS and SASL. A fourth alternated the two
closed loops of the case `stability` every 5 minutes: 190,000 to 217,000 appends/s with one record a request, and
934,000 to 1,120,000 in batches. All 2.16 billion appends were acknowledged without a retry, the history had no
violation, and `cluster verify` passed. Backups fell behind and completed 31 state transfers, and the longest stall
was 332 ms. Each partition retained only 40 MB, so 1% of the records expired before the one consumer read them.

## Releases

The case `format-change` rolls from an older release to 1.2.2, finalizes the next format, reverts it and rolls
back, with the load, method and targets of `roll`. No client saw an error or retried, and `cluster verify` passed.

| Step | p99 over the steady p99 | p99.9, ms | Longest stall, ms | Of the consumer |
|---|---|---|---|---|
| From 1.0.0 | 1.62 (0.49 to 1.97) | 7.2 (5.9 to **14.7**) | 12.3 (10.9 to **30.5**) | 10.5 (8.3 to 17.7) |
| Finalize to format 2 | | | 5.8 (5.3 to 6.9) | |
| Revert to format 1 | | | 5.4 (4.1 to 7.6) | |
| Back to 1.0.0 | 1.42 (1.42 to 1.51) | 6.1 (5.1 to 6.8) | 10.8 (9.1 to 11.3) | 9.7 (7.8 to 11.6) |
| From 1.1.0 | 1.46 (1.12 to 1.53) | 7.4 (6.2 to 9.1) | 10.9 (8.5 to 14.5) | 10.6 (9.1 to 10.8) |
| Finalize to format 3 | | | 17.7 (4.9 to 18.9) | |
| Revert to format 2 | | | 10.2 (6.4 to 23.3) | |
| Back to 1.1.0 | 1.98 (1.52 to **2.38**) | **23.0** (22.5 to 29.7) | **34.8** (32.3 to 35.3) | 23.3 (22.8 to **35.3**) |

The rollback to 1.1.0 missed in every run, probably because of the host: in two of them, the steady p99 between the
upgrades was 6 and 8 ms instead of 1.7 ms. In [control runs](../design/process-takeover.md#the-rollback-to-110) it was
no slower than the roll forward. The cause is not proven.

## Appends

Release 1.2.2 (`9d16522`) with `--duration 3 --warmup 1`, on a guest that ran nothing else. Missed targets are bold.
Cells give both of two runs; a third was lost to a time limit. The roofline and `batched` give the median and
range of five. A dagger marks further runs on a second guest of the same size.

| Roofline | Value |
|---|---|
| Two round trips and a durable write, p50; p99 | 0.42 ms (0.42 to 0.48); 0.72 ms (0.71 to 0.84) |
| Durable 1 MiB writes | 1,997 MB/s (1,523 to 2,221) |
| Kernel time of one receive and one send | 7.7 us (6.4 to 8.2) |

| Case | Measurement | Value | Target |
|---|---|---|---|
| `latency`, 7,500/s | p50; relative to the roofline | 0.75 and 0.74 ms; **1.79x and 1.53x** | 1.5x |
| | p99; relative to the roofline | 1.25 and 1.26 ms; 1.75x and 1.51x | 2x |
| | Consumer p99 above append p99 | 0.11 and 0.24 ms | 1 ms |
| | CPU of all replicas for each append | **228 and 229 us** | 150 us |
| | p50; p99; CPU in one run of 10 s† | 0.56 ms; 1.17 ms; **184 us** | |
| `single` | Open loop with p99 <= 10 ms | **113,000 and 186,000/s** | 1,000,000/s |
| | p99 at 300,000/s | 13 and 14 ms | |
| | Closed loop, 5 in flight | 753,000 and 745,000/s at p99 12 and 13 ms | |
| | Closed loop, 1 in flight | 216,000 and 207,000/s at p99 9.5 and 9.6 ms | |
| `one-partition` | Open loop with p99 <= 10 ms | **69,000 and 92,000/s** | 200,000/s |
| | Closed loop, 5 in flight | 460,000 and 461,000/s at p99 17 and 18 ms | |
| | Closed loop, 1 in flight | 124,000 and 136,000/s at p99 12 and 11 ms | |
| `batched` | 500 records a request | **3.42 M/s** (3.07 to 3.52) at p99 38 ms (31 to 45) | 3.8 M/s |
| | Or the share of the disk's bandwidth | **52%** (48 to 60) | 75% |
| `shards` | 1 shard and core a node | 424,000 and 392,000/s | |
| | 2, and the share of linear | 792,000 and 865,000/s; 94% and 110% | 80% |
| | 4, and the share of linear | 1.45 and 1.47 M/s; 86% and 94% | 80% |
| `burst`, 20x | p99 1 s after the backlog, relative to before | 0.98x and 1.17x | Normal |
| | Longest latency; peak memory | 10 and 13 ms; 68 MiB in both | Bounded |
| `overload`, 3x | Throughput until the backlog has cleared, relative to capacity | **80% and 86%; 78%** (69 to 88) in six runs† | 90% |
| | During the overload itself | 80% and 89%; 85% (72 to 88) in six runs† | |
| | p99 1 s after the backlog; peak memory | 0.87x and 0.88x; 79 and 78 MiB | Normal; bounded |
| `slow-disk` | p99 relative to undisturbed | 0.98x and 1.40x† | 2x |
| `sizes`, one run† | MB/s of single records of 20 B; 1 kB | 13; 257 | |
| | Of 30 kB; 1 MB | 308; 345 | |

![p99 append latency against throughput, with one line for each run](latency-throughput.svg)

### Comparisons

The baseline's three runs alternated with those above, and [journal/measurements/baseline.md](baseline.md) has their
ranges.

| Median | Release 1.2.2 | Baseline `01500bc` |
|---|---|---|
| p50; p99 at 7,500/s, ms | 0.74; 1.26 | 0.97; 1.71 |
| CPU for each append, us | 229 | 421 |
| Open loop with p99 <= 10 ms, thousands/s | 149 | 111 |
| Closed loop, thousands/s | 749 | 698 |
| Batched, millions/s | 3.42 | 3.03 |

The next series has three alternating runs of 2 s on an ordinary guest. Its roofline was 0.35 ms at p50 and 0.66 ms at
p99, so the plaintext ratios there are **1.79x** and **2.44x**. Debian 12's NATS acknowledges without syncing, so it does
less work. Its closed loop is one run on another guest, where it sustained 6,700 appends/s at a p99 of 10 ms.

| | Plaintext | TLS and SASL | NATS 2.9 |
|---|---|---|---|
| p50 at 7,500/s, ms | 0.63 (0.62 to 0.70) | 0.65 (0.62 to 0.74) | 0.46 (0.45 to 0.51) |
| p99 at 7,500/s, ms | 1.6 (1.2 to 2.0) | 1.9 (1.5 to 2.9) | 5.3 (5.3 to 6.1) |
| CPU for each append, us | 201 (199 to 205) | 216 (199 to 218) | 494 (490 to 504) |
| Closed loop, thousands/s | 725 (597 to 852) | 660 (612 to 707) | 135 |
| Batched, millions/s | 3.34 (2.90 to 3.81) | 3.08 (3.07 to 3.49) | 0.17 (0.15 to 0.18) |

### What bounds the misses

| Miss | Size | Bound |
|---|---|---|
| p50 | 0.12 and 0.02 ms | A durable write takes 0.26 ms, and an append usually waits for the one before its own. Overlapping them was slower on this disk, whose one queue the nodes share. |
| CPU | 1.5x | At this rate each append travels alone, through up to six sends, most of which wake an idle virtual CPU. System calls are 70% of the profile, or 160 us. |
| `single` | 5.4x to 8.9x | Socket calls. Six cores can receive and answer 780,000 separate requests a second if they do nothing else. Requests share those calls only when they queue, which raises p99. |
| `one-partition` | 2.2x to 2.9x | The same on one node: two cores allow 260,000 separate requests a second before any replication. |
| `batched` | 10% | Each replica writes a record twice, to the WAL and to a segment, and the device counts 680 B for each record. That is 2,300 MB/s, which is already above the roofline's three writers. |
| `overload` | 4 to 21 points | The nodes' CPU. An append took 8 to 34% more of it during the overload, probably from contention on the host: a profiled run on a quiet host lost nothing. Later, the shard clears its connections' backlog first and the frontend limits the rate ([details](../design/overload.md)). |

## Resources

Release 1.2.3. Median and range of three runs with `--duration 4 --warmup 1` (30 s for `memory`). `segments` and `seek`
ran alone, and the other cases two at a time, on 16 CPUs each. Missed targets are bold.

| Case | Measurement | Value | Target |
|---|---|---|---|
| `memory` | Peak resident memory at one fleet node's load | 56 MiB (54 to 58) | 128 MiB |
| `idle` | CPU with 1,000 replicas | 1.4% of a core (1.3 to 1.4) | 2% |
| `space` | Disk bytes for each byte of single-record batches | 0.635 (0.635 to 0.636) | 1.1 |
| | For each byte of their values | 1.08 in every run | 1.15 |
| `segments` | Boot after SIGKILL with 12,400 segments, as for 3 TB | 0.26 s (0.17 to 0.27) | 1 s |
| | Open files, empty; full | 31; 31 (31 to 41) | No growth |
| | Warm seek at p99, by offset | 0.35 ms (0.27 to 0.37) | 5 ms |
| | By time | 0.73 ms (0.57 to 0.83) | 5 ms |
| `seek` | Warm seek at p99 in segments of the default size, by offset | 0.39 ms (0.36 to 0.55) | 5 ms |
| | By time | 0.96 ms (0.86 to 1.4) | 5 ms |
| `catch-up` | From a node's start until it is in sync, after 4 s of missed load | 0.34 s (0.32 to 0.38) | |
| `connections` | Peak memory for each of 40,000 connections | 1.3 KiB in every run | 8 KiB |
| | All reconnect at once and get Metadata | 1.8 s (1.7 to 1.8) | No failure |
| `stalled` | Growth of a node with 1,000 consumers that do not read | 182 MiB (170 to 194) | Bounded |
| | Longest Fetch of a consumer beside them | 0.48 s (0.39 to 0.73) | |
| `metadata` | p50 for 1 partition; for 10,000 | 0.20 ms (0.17 to 0.20); 0.60 ms (0.43 to 0.68) | |
| | First request for 10,000 | 33 ms (31 to 37) | |
| `commands` | Million lines a second through `vrlog produce`; with keys | 1.18 (0.74 to 1.55); 1.16 (0.79 to 1.18) | |
| | Through `vrlog consume`; with `--json` | 2.1 (2.0 to 2.3); 0.54 (0.49 to 0.69) | |

The machine's file limit is 20,000, so the 40,000 connections are spread over three nodes.

| `boot`: retained data | Boot after SIGKILL, s | Anonymous memory, MiB | Open files |
|---|---|---|---|
| 16 MB | 0.10 (0.08 to 0.12) | 36 (35 to 42) | 47 (46 to 47) |
| 160 MB | 0.27 (0.27 to 0.29) | 68 (61 to 69) | 45 (45 to 46) |
| 1,600 MB | 0.17 (0.11 to 0.20) | 61 (59 to 65) | 41 (39 to 44) |

Boot reads the WAL and no segment, so its time and memory follow the WAL's content. With 12,400 segments, a node
has 39 MiB (22 to 42) after boot, and an empty one 2 MiB.

### Disk work beside appends

These ran on an otherwise idle machine. `replay` and `rebuild` give the median and range of five runs of 1.2.4 (`79e6401`)
with `--duration 3`. `deletion` is one run of release 1.2.3 and `read-bandwidth` three, with the options above.

| Case | Measurement | Value | Target |
|---|---|---|---|
| `replay` | Append p99 beside a cold replay at 220 MB/s | 2.7 ms (1.9 to 15) | |
| | Relative to undisturbed | 1.6x (1.3 to **3.2**) | 2x |
| `rebuild` | Refill of a wiped node | 228 MB/s (208 to 233) | 200 MB/s |
| | Append p99 | 6.9 ms (2.2 to 68) | |
| | Relative to undisturbed | **2.7x** (1.1 to 51) | 2x |
| `deletion` | Append p99 while 3 GB are deleted in 124 s | 1.4 ms | |
| | Relative to 4 s undisturbed | **1.2x** | No change |
| `read-bandwidth` | Unthrottled cold replay, without appends | 1,902 MB/s (1,786 to 2,788) | |
| | Relative to fio's direct reads | 117% (115 to 133) | 75% |

A replay can exceed fio's rate because it reads into huge pages, which this virtual disk fills faster. Beside
7,500 appends/s, `vrlog-bench read` [is slowed](../../docs/internals/segments.md#reads) to 928 MB/s (786 to 936), and the append p99 is
3.4 ms (3.2 to 9.6).

`rebuild` missed its target in three of five runs, and `replay` in two. In a typical 100 ms of a rebuild, p99 rises by
about 0.2 ms for the missing member, 0.3 ms for copying and 0.8 ms for the disk, which the three nodes share. The two runs
with a p99 of 36 and 68 ms are unexplained ([details](../design/rebuild-beside-appends.md#after-release-123)).

### Partition counts

The case `partitions` offers 7,500 appends/s with Zipf keys and mixed sizes, and every node has a replica of each
partition. Release 1.2.3 on an otherwise idle machine, one run.

| Partitions | 1 | 100 | 1,000 | 10,000 |
|---|---|---|---|---|
| Topic creation, s | 0.03 | 0.06 | 0.32 | 3.8 |
| Append p50, ms | 0.70 | 1.0 | 1.6 | 8.0 |
| Append p99, ms | 1.8 | 4.9 | 12 | 89 |
| Consumer p99, ms | 1.9 | 5.7 | 14 | 97 |
| Peak resident memory, MiB | 49 | 57 | 110 | 319 |
| Start of the stopped cluster, s | 0.15 | 0.17 | 0.47 | 12 |
| Rebuild of a wiped node, s | 0.72 | 0.83 | 2.8 | 53 |

With hundreds of active partitions, each takes a checkpoint for every 84 MiB written to the default WAL. At 10,000
that is about 500 checkpoints a second on each node, with three syncs each. A larger `wal_size` lowers that rate.
