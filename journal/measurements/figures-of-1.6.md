# The figures of release 1.6.0

[performance.md](../../docs/reference/performance.md) has the medians and the status of each target. This file has every run, the comparison with 1.5.0 (`f27beb82`) and the
baseline (`01500bc`), and the cause of each miss. The runs used three 32-vCPU AMD EPYC guests, which ran nothing else. No run is excluded.

## Against 1.5.0 and the baseline

1.6.0 is `9dc5f210`, whose suite and generator drove all three builds. The builds alternated within each case, in another order in each of three rounds.
Every load had a checked history, and all but `core-counts` had 100,000 Zipf keys. The loads are the suite's, called from a script with these differences:

- `batched` and the rolls have keys. A producer of `batched` has one partition, so its partitions' load is still even.
- `fan-out` ran only its 100 consumers, on a new cluster. Its ratio is to `latency` of the same round.
- `single` bisects three times between a fifth and all of the closed-loop rate, in runs of 3 s. A new cluster then runs for 30 s at 95% of the highest rate that had a p99 of at most 10 ms.
  The steps are a tenth of the closed-loop rate.

Each cell gives the three rounds, of 30 s or more. The rooflines were 0.375, 0.398 and 0.386 ms at p50; 0.674, 0.683 and 0.685 ms at p99; 2,222, 2,119 and 1,948 MB/s; and 7.74, 7.62 and 8.15 us for the sockets.

| Case | Measurement | 1.6.0 | 1.5.0 | Baseline |
|---|---|---|---|---|
| `latency` | p50, ms | 0.895, 0.999, 0.919 | 1.20, 1.28, 1.18 | 0.935, 0.951, 0.911 |
| | p99 | 1.50, 1.63, 1.55 | 1.94, 2.11, 1.97 | 1.66, 1.73, 1.61 |
| | Consumer p99 | 1.82, 2.00, 1.89 | 3.42, 3.71, 3.46 | 1.81, 1.89, 1.84 |
| | CPU for each append, us | 261, 273, 265 | 246, 253, 245 | 407, 411, 410 |
| | Generator lateness p99, ms | 0.16, 0.17, 0.16 | 0.17, 0.17, 0.16 | 0.31, 0.30, 0.26 |
| 100 consumers | Append p99, ms | 2.00, 1.97, 2.17 | 11.5, 10.9, 10.5 | |
| | Consumer p99 | 9.09, 8.96, 9.34 | 22.5, 21.5, 21.0 | |
| `single` | Thousands/s (p99, ms) | 125 (8.5), 185 (**13.3**), 106 (7.2) | 131 (7.4), 122 (6.8), 163 (9.5) | |
| | Closed loop of 3 s, thousands/s | 264, 278, 223 | 230, 214, 246 | |
| `batched` | Millions/s | 2.16, 1.61, 1.95 | 1.71, 1.92, 1.59 | 1.42, 1.63, 1.87 |
| | p99, ms | 73, 91, 88 | 77, 98, 90 | 130, 143, 119 |
| `roll` | Steady p99.9, ms | 4.29, 3.87, 3.71 | 5.12, 4.54, 4.74 | 4.93, 4.93, 4.54 |
| | p99 | 3.52, 3.49, 3.10 | 4.93, 4.29, 4.93 | 6.78, 6.91, 7.17 |
| | p99.9 | 5.50, 5.57, 5.44 | 8.57, 7.55, 9.98 | 29.4, 27.4, 24.6 |
| | Longest stall | 7.9, 11.0, 11.9 | 16.6, 10.6, 16.9 | 35.8, 32.0, 36.9 |
| | Consumer p99.9 | 6.27, 6.33, 6.21 | 11.3, 9.6, 11.9 | 31.2, 28.2, 26.6 |
| | Longest step, s | 2.1, 2.1, 2.1 | 1.6, 1.4, 1.4 | 1.1, 1.0, 1.0 |
| `sigterm` | Steady p99.9, ms | 10.6, 5.89, 6.27 | 11.1, 9.47, 10.2 | |
| | p99.9 | 12.5, 34.3, 14.5 | 58.4, 64.5, 65.0 | |
| | Longest stall | 104, 103, 106 | 110, 106, 113 | |
| | Consumer p99.9 | 13.1, 34.8, 125 | 59.9, 75.8, 67.6 | |
| | Longest consumer stall | 94, 13, 174 | 92, 98, 92 | |
| | Failed requests; retried records | 36 each; 25, 28, 28 | 36 each; 40, 53, 47 | |
| `sigkill` | p99.9, ms | 80.9, 79.9, 80.9 | 82.9, 79.9, 80.9 | |
| | Longest stall | 118, 117, 120 | 124, 122, 122 | |
| `core-counts`, 5 s, two runs | Millions/s with 2 cores; with 8 | 6.82, 6.54; 8.14, 8.43 | | |

Against 1.5.0, the latencies, the fan-out and the roll's percentiles are better in every round. CPU is 6 to 8% higher, and a step of the roll takes longer. The batched rate and the crash are unchanged within their spread.
**Single records are no faster, and the rates that held their p99 were lower.** Against the baseline, the latency is about equal, with 35% less CPU and a fifth of the roll's p99.9.
On [separate machines](disk-for-each-node.md), 1.6.0 was no faster than 1.5.0.

The plot in the manual is the second roll of 1.6.0, which has the median stall. Its values are rounded to steps of 8%.

### Busy nodes

Three nodes had eight cores each, and the generator the other eight, with 1,008 connections. One search found a closed-loop rate of 374,000/s, and a p99 of 12.0, 10.1 and 10.9 ms at 224,000, 150,000 and 112,000/s.
None met 10 ms, so the rolls ran at the search's lower bound less a tenth, 67,000/s. That is not the highest rate that can be rolled. Their p99.9 was 12.9, 10.5 and 14.0 ms against a steady 13.8, 10.2 and 9.5,
and their longest stalls 18.7, 18.9 and 20.5 ms, with no retry. The generator was 1.0 to 1.9 ms late at p99. Why eight cores have a worse p99 than two was not traced.

## What stands in the way

The causes come from the linked traces. These runs were not profiled.

| Missed target | Cause |
|---|---|
| Latency over the roofline; the consumer's p99 | An append also waits for the write before its own on the shared disk, and a Fetch for a round trip to a majority ([latency-budget](latency-budget.md)). |
| Single records; busy nodes | The socket calls alone take 1.8 times the roofline's time ([single-records](../design/single-records.md)). |
| Batches over the disk's bandwidth; eight cores over two | Each record is written twice, so the share cannot exceed about 44%, and eight cores wait for the disk with 3.4 busy. [Writing once](../design/write-once.md) gained no rate here, and was removed. |
| p99.9 of a stop and start | Stalls of about 100 ms, which is librdkafka's back-off after a failed request. |
| Longest iteration | No budget limits the frames of one iteration, and the histogram includes a new process's boot ([dense-nodes](dense-nodes.md)). |
| Rate on 1,200 partitions; memory of a replica | An entry holds about five records, and touches 8 KB of objects on each node ([dense-nodes](dense-nodes.md)). |
| Transactional cycle over one append | Not traced. One of three runs met it. |

Time ran out before `four-cores`, TLS, five replicas, 1 MB records, the compaction cases and `single` of the baseline. [latency-budget](latency-budget.md) and
[log-compaction](../design/log-compaction.md) have figures of development builds.

## Batches without batch files

`1a5571ee` with a switch for each variant, beside 1.5.0, in runs of 10 s and a fixed order. A new node of 1.6.0 chooses a WAL of 512 MiB on this machine, and 1.5.0 has 128 MiB.

| | Million records/s | Device bytes for each | Restart of three nodes after SIGKILL, s |
|---|---|---|---|
| 1.5.0 | 2.40, 2.29, 2.26 | 686 to 689 | 0.63, 0.71, 0.62 |
| With [batch files](../design/write-once.md) | 2.03, 2.13, 2.09 | 384 to 387 | 1.9, 2.2, 1.7 |
| Without | 3.02, 2.30, 2.14 | 682 to 684 | 1.2, 3.6, 2.2 |
| A: without, and WAL copies of at most 32 KiB, as released | 2.10, 2.16, 2.09 | 682 to 684 | 2.0, 1.3, 1.4 |
| A with `wal_size=128MiB` | 2.38, 2.30, 2.33 | 687 to 688 | 0.77, 0.57, 0.53 |
| A without client slices | 2.54, 2.58, 2.96 | 683 to 685 | 1.3, 2.3, 1.3 |

The last three rows suggested two causes of a lower rate, so they ran again on `1bf0d3ff`, for 8 s and in four different orders.
A reached 3.71, 2.29, 3.12 and 2.31 million; the smaller WAL 2.64, 2.72, 3.06 and 2.69; and no slices 3.42, 2.38, 2.25 and 2.35. The spread of one variant exceeds the differences, so
nothing was changed. The smaller WAL had the narrowest range both times. **The larger WAL more than doubles the restart after a crash under this load.**

## Dense nodes, pods and transactions

`1bf0d3ff` as variant A, without another build beside it. A cell of an upgrade gives the three nodes of each run.

| | 1,200 replicas | 10,000 replicas |
|---|---|---|
| Steady p99.9, ms | 3.94; 5.82; 3.49 | 5.44; 6.01; 6.72 |
| Upgrade: p99.9, ms | 5.3, 5.1, 5.6; 5.9, 4.2, 6.7; 8.2, 5.1, 5.2 | 9.2, 8.2, 9.3; 8.7, 8.3, 9.0; 12.8, 8.1, 11.9 |
| Longest stall, ms | 7.2, 7.3, 8.6; 10.4, 6.0, 10.0; 12.5, 7.9, 9.1 | 16.3, 15.2, 13.6; 14.0, 11.0, 17.2; 20.2, 11.8, 21.5 |
| Duration, s | 3.7 to 4.8 | 12.1 to 14.7 |
| Errors and retries | 0 | 0 |
| Stop and start: p99.9, ms | 5.8; 6.3; 4.6 | 7.4; 10.1; 8.8 |
| Longest stall, ms | 103; 9.9; 7.1 | 14; 17; 102 |
| Failed requests and retries | 35; 28; 26 | 208; 204; 211 |
| Crash: p99.9, ms | 93; 104; 91 | 219; 319; 231 |
| Longest stall, ms | 116; 127; 117 | 266; 389; 279 |
| Longest iteration, bucket in ms | 66; 33; 66 | 66; 131; 66 |

| Case | Measurement | Runs |
|---|---|---|
| `idle`, 15 s, `1a5571ee` | % of a core with 1,000 replicas; with 10,000 | 1.16, 1.29, 1.04; 1.38, 1.24, 1.18 |
| | Resident KiB for each of 10,000 replicas | 20.9, 20.4, 20.8 |
| `wide-capacity`, 10 s | Thousands of appends/s on 24 partitions; on 1,200 | 657, 633, 631; 180, 178, 217 |
| `transactions`, 5 s | Append p50; cycle p50; cycle p99, ms | 0.68, 0.66, 0.61; 3.75, 4.62, 3.88; 5.2, 6.1, 5.5 |
| | Transactions a second | 3,301, 3,198, 3,289 |
| `transactions-roll` | Longest transaction when steady; in the roll, ms | 8.7, 8.8, 9.6; 11.2, 11.9, 19.4 |
| `pod-roll`, one run | Longest stall of librdkafka 2.0.2 with and without idempotence; of 2.16, ms | 109, 110; 123, 148 |
