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

## Three machines

Three 2-core servers and one generator, 2 ms or more apart; 50,000 appends/s on 24 partitions for 75 s,
with a tailing consumer. One server lost power, then all three. All were then upgraded to a second build
at once, and rolled back. All 3,748,192 appends were acknowledged and read back, with no violation, and
`cluster verify` found 75 identical replicas. The two rolls caused no retry or error. The servers were
67 to 90% busy, including their network tunnels, and p50 was 23 to 60 ms between the faults.
