# The baseline

The baseline is commit `01500bc`, the first that ran the whole main job.

## Figures

Reference set-up: a 32-vCPU AMD EPYC guest that ran nothing else, three nodes on loopback with two
pinned cores and two shards each, 24 partitions of 3 replicas, 100 B records, idempotent producers and
one tailing consumer. `make bench BENCH_ARGS="--cases latency single batched --duration 3"`; median and
range of three runs.

| Case | Baseline |
|---|---|
| p50 at 7,500 appends/s | 0.975 ms (0.975 to 0.983); 2.29x the roofline |
| p99 at that rate | 1.70 ms (1.58 to 3.68); 2.32x the roofline |
| CPU of all replicas for each append | 418 us (413 to 418) |
| Single records, 1,008 connections, 1 in flight | 198,000/s (192,000 to 203,000) at p99 11.5 ms |
| The same, 5 in flight | 648,000/s (619,000 to 691,000) at p99 16.6 ms |
| The same, open loop | p99 3.2 ms at 32,000/s, and 17 ms at 162,000/s |
| 500 records a request | 2.88 M/s (2.52 to 3.10) |

## Release 1.2.1 against the baseline

Both ran alternately on one guest, with the suite and generator of release 1.2.1 (`2d62659`) and
`--duration 3 --warmup 1`; median and range of three runs. The host was overloaded during the baseline's
third `single` and the release's third run, and no rate of `single` then met 10 ms.

| Case | Baseline | Release 1.2.1 | Ratio |
|---|---|---|---|
| p50 at 7,500 appends/s, ms | 0.94 (0.89 to 0.96) | 0.74 (0.73 to 2.0) | 0.79 |
| p99 at that rate, ms | 1.63 (1.57 to 1.70) | 1.31 (1.25 to 9.6) | 0.80 |
| CPU for each append, us | 414 (404 to 415) | 226 (204 to 230) | 0.55 |
| Single records, 1 in flight, thousands/s | 190 (117 to 219) | 208 (122 to 218) | 1.09 |
| The same, 5 in flight | 642 (358 to 706) | 625 (451 to 727) | 0.97 |
| The same, open loop with p99 <= 10 ms | 70 (none to 96) | 145 (none to 156) | 2.1 |
| 500 records a request, millions/s | 3.12 (2.94 to 3.15) | 2.30 (2.21 to 2.79) | 0.74 |
| Their p99, ms | 38 (36 to 41) | 141 (121 to 203) | 3.7 |

Latency, CPU and the open loop improved ([append-path.md](../design/append-path.md),
[client-scheduling.md](../design/client-scheduling.md)), and the closed loop is unchanged. Batches got worse. The
default of one shard explains the p99 and about 9% of the rate, by the comparison in append-path.md. The
rest was not separated; [paced write-back](../design/segment-writes.md) and a disk roofline that was 14% lower in the
release's runs are the candidates.

## Release 1.2.2 against the baseline

The same method with `9d16522`. The baseline has three runs. The release has two, because a time limit
ended the third before it printed anything, and five of the last two rows. Ratios are of the medians.

| Case | Baseline | Release 1.2.2 | Ratio |
|---|---|---|---|
| p50 at 7,500 appends/s, ms | 0.97 (0.93 to 1.01) | 0.75 and 0.74 | 0.77 |
| p99 at that rate, ms | 1.71 (1.66 to 1.78) | 1.25 and 1.26 | 0.73 |
| CPU for each append, us | 421 (411 to 430) | 228 and 229 | 0.54 |
| Single records, 1 in flight, thousands/s | 199 (196 to 226) | 216 and 207 | 1.06 |
| The same, 5 in flight | 698 (572 to 738) | 753 and 745 | 1.07 |
| The same, open loop with p99 <= 10 ms | 111 (105 to 114) | 113 and 186 | 1.35 |
| 500 records a request, millions/s | 3.03 (2.59 to 3.33) | 3.42 (3.07 to 3.52) | 1.13 |
| Their p99, ms | 48 (36 to 49) | 38 (31 to 45) | 0.80 |

[batched-appends.md](../design/batched-appends.md) describes how the regression of release 1.2.1 was removed.

## Three machines

Three 2-core servers and one generator, 2 ms or more apart; 50,000 appends/s on 24 partitions for 75 s,
with a tailing consumer. One server lost power, then all three. All were then upgraded to a second build
at once, and rolled back. All 3,748,192 appends were acknowledged and read back, with no violation, and
`cluster verify` found 75 identical replicas. The two rolls caused no retry or error. The servers were
67 to 90% busy, including their network tunnels, and p50 was 23 to 60 ms between the faults.
