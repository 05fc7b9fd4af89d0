# Targets, costs and soaks as of release 1.5.0

## Features of 1.4.0

Most of these have had only short runs on a loaded machine. Each link gives the values.

| Feature | State of its targets |
|---|---|
| [Silent nodes](../design/silent-nodes.md) | The stall was met on separate machines. **Missed** by some slow Java producers, and librdkafka 2.0.2 rebalances. |
| [Slow nodes](../design/slow-nodes.md) | Met on separate machines, except for packet loss, which was **missed**. |
| [Heavy clients](../design/fair-scheduling.md) | Met, except that connected clients **missed** their p99 in `reconnection`. |
| [Rolls with many producers or partitions](roll-traces.md) | **Missed** with 96 partitions of 40,000 producers, and with 10,000 partitions. The others are unconfirmed. |
| [1,000 nodes](../design/large-clusters.md) | Growth finished. The stall beside 40,000 metadata clients was **missed**. |
| [Single records](../design/cores.md) | **Missed**. One partition at 200,000/s was slower than in 1.2.4 (p50 3.7 against 3.1 ms), and an append took 4.5% more CPU. |
| [Compression](../design/segment-compression.md) | Size, rebuild and seeks were met. The throughput of batches was **missed**. |
| [Mirror](../design/mirror.md#throughput) | Met with 24 partitions. 1.5.0 **misses** it with one. |

## Cost of the fixes in 1.5.0

`make bench BENCH_ARGS="--cases latency batched roll sigkill --repeats 1 --duration 5"` on the idle reference set-up, in three alternating
runs; median and range. The runs are shorter than the method requires. The [second flush](../bugs/bug-111-damaged-last-writes.md) is the one
new wait in an append. 1.5.0 **misses** the targets for the consumer's p99, and for the p99.9 of appends and consumers in a roll.

| | 1.4.0 | 1.5.0 |
|---|---|---|
| Append p50 at 7,500/s, ms | 0.84 (0.83-1.39) | 1.38 (1.23-1.52) |
| Append p99, ms | 1.53 (1.46-4.54) | 2.08 (2.00-2.33) |
| Consumer's p99 above that, ms | 0.18 (0.16-0.51) | 1.63 (1.46-1.76) |
| Batched appends, millions/s | 3.29 (2.76-3.35) | 2.82 (2.38-3.16) |
| Roll: steady p99, ms | 2.5 (2.2-3.7) | 4.5 (3.4-4.8) |
| Roll: p99 / steady p99 | 1.31 (1.16-1.39) | 1.39 (1.27-1.55) |
| Roll: append p99.9, ms | 8.1 (6.7-9.9) | 10.8 (9.3-10.8) |
| Roll: consumer's p99.9, ms | 7.9 (7.4-10.4) | 13.2 (11.4-15.0) |
| Roll: longest stall, ms | 14 (9-15) | 15 (15-16) |
| Crash: longest append stall, ms | 119 (114-128) | 128 (126-131) |
| Crash: longest consumer stall, ms | 111 (94-113) | 95 (94-97) |

The mirror was measured in the same way (`--cases mirror`), but on the earlier commit `179f84d`.

| Million records/s | 1.4.0 | `179f84d` |
|---|---|---|
| 24 partitions | 1.59 (1.55-1.68) | 1.30 (1.21-1.39) |
| One partition | 1.22 (1.05-1.37) | 0.98 (0.87-1.13) |

## Soaks

| Build, mixed with 1.4.0 | Run | Result |
|---|---|---|
| `44bae8ab`, before 1.5.0 | Seed 11: an hour, 250 rounds | Passed. The memory's medians for the quarters were 34, 38, 38 and 39 MiB. |
| `a61dc20e`, before 1.5.0 | Seed 12: 40 minutes, 161 rounds | **Failed:** a librdkafka consumer read eight records twice. That was not traced, and is the symptom of [bug 160](../bugs/bug-160-fetch-after-two-primary-changes.md). No other check of the history failed. |
| 1.5.0 | Seed 13: 26 minutes of an hour | **Failed:** one member did not rejoin its groups of five beside members of 1.4.0, which is the symptom of bug 4005 in the README. Those groups stayed available. The history was not checked. |
