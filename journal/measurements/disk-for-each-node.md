# 1.6.0, 1.5.0 and Kafka with a disk for each node

## The question

On one machine, the three nodes share a disk that serves one flush at a time. That charges a system for each flush three times, and charges Kafka without fsync nothing.
What do the commit latency, the batched rate and a roll come to with a disk for each node, for 1.6.0, for 1.5.0, and for Kafka 4.4 with and without fsync?

Four separate virtual machines are the fewest that answer it: three servers and one client. The [earlier attempt](power-cuts.md#a-disk-for-each-node) had two cores
a server, runs of 10 s and no Kafka, and its spread exceeded the effect. This one has four cores a server, and three alternating runs of 30 s.

The same machines then repeat the [power cuts](power-cuts.md) on the release's source, whose write path for large batches has changed since.

## Results

Median and range of three runs. 1.6.0 is `9dc5f210`. Every history verified, with 540 million records in all.

| | 1.6.0 | 1.5.0 | Kafka, fsync | Kafka, no fsync |
|---|---|---|---|---|
| 7,500/s: p50, ms | 4.2 (3.8-5.7) | 3.7 (3.0-7.1) | 207 (174-209) | 7.4 (7.3-7.8) |
| 7,500/s: p99, ms | 15.5 (14.2-17.4) | 8.2 (4.9-25.9) | 401 (324-422) | 37.9 (25.1-68.6) |
| 7,500/s: p99.9, ms | 29.2 (23.3-33.3) | 11.9 (6.5-37.9) | 455 (377-487) | 63 (35.8-111) |
| 7,500/s: consumer p99, ms | 24.3 (23.6-30) | 12.9 (8.0-36.9) | 406 (328-426) | 39.4 (32.3-71.7) |
| Single records, thousands/s | 340 (289-390) | 375 (264-392) | 7.7 (7.5-7.7) | 67.1 (46.9-68) |
| Single records: p99, ms | 42.5 (38.4-56.8) | 69.6 (48.1-77.8) | 1,147 (885-1,278) | 459 (246-819) |
| Batches of 500, thousands/s | 2,035 (1,701-2,051) | 2,080 (1,008-2,211) | 350 (304-405) | 666 (563-710) |
| Batches of 500: p99, ms | 78.8 (69.6-89.1) | 75.8 (64.5-209) | 303 (211-344) | 162 (154-256) |
| 22,500/s: p99 before the roll, ms | 19.5 (18.7-33.8) | 10.9 (10.8-23.6) | 422 (328-655) | 91.1 (62.5-91.1) |
| Roll: p99, ms | 21 (18.9-25.9) | 13.4 (12.8-33.3) | 3,047 (3,015-3,768) | 2,327 (1,802-3,178) |
| Roll: p99.9, ms | 28.7 (26.9-36.9) | 18.2 (17.7-47.6) | 4,522 (3,506-5,177) | 2,785 (2,523-4,588) |
| Roll: longest stall, ms | 32 (27.6-33.8) | 25.3 (21.2-35.3) | 3,015 (2,589-3,244) | 2,523 (2,392-2,785) |
| Roll: failed requests | 0 | 0 | 1,297 (1,134-1,474) | 1,367 (1,267-1,561) |
| Roll: seconds for three nodes | 6.0 (5.8-6.3) | 5.1 (5.0-5.2) | 24.7 (23.4-31.3) | 25.3 (24.3-30.7) |

- **1.6.0 is no faster than 1.5.0 here.** Its medians are worse in most rows, in two of the three runs by up to three times at p99. The ranges overlap, because the network
  degraded during the third runs. Three more alternating pairs of 8 s on new clusters showed no difference at 7,500/s: a p50 of 3.5 (3.3-3.6) against 3.4 (3.3-3.8) ms, and a p99 of
  6.9 (6.8-8.4) against 7.4 (7.2-8.1) ms. Those had no earlier load, and the table's runs followed the single records. Whether that load or the network causes the gap is open.
- **The network sets the latency, so the gain of one flush does not show.** The roofline of two round trips and a durable write is 3.0 ms, of which the disk is 0.12 ms.
  The p50 of 1.6.0 is 1.4 times that. The batched rate stores about 220 MB/s on each node, a tenth of its disk's bandwidth.
- **A roll fails no request, and its p99 is that of the load before it.** It misses the targets of 25 ms for the stall and 10 ms for p99.9, as does the load between its steps (stalls of 29 to 54 ms).
- **Kafka with fsync is saturated at 7,500/s**, so that latency is queueing. Kafka's failed requests were `NOT_LEADER_OR_FOLLOWER` and `OUT_OF_ORDER_SEQUENCE_NUMBER`, and all retries succeeded.

### Tuned Kafka

Kafka's defaults limit its batched rate on this network. One run of 10 s each had `num.replica.fetchers=8` and the kernel's socket buffer sizes:

| | Kafka, fsync | Kafka, no fsync |
|---|---|---|
| 7,500/s: p50 and p99, ms | 86, 178 | 9.1, 46 |
| Single records, thousands/s | 7.7 | 74 |
| Batches of 500, thousands/s | 691 | 1,402 |
| Roll: p99 and longest stall, ms | not run | 2,327, 2,654 |

Kafka's own Java producer sent 2,000 records/s beside that roll, and its longest latency was 2,315 ms. The stalls are therefore not an effect of `vrlog-bench` alone.

### Transactions

One run of 4 s each, through librdkafka 2.0.2 (`python3 -m suite.transaction_cases`), after 15 s of warm-up for Kafka and 3 s for vrlog. 1.5.0 has no transactions.

| | 1.6.0 | Kafka, fsync | Kafka, no fsync |
|---|---|---|---|
| Transactions/s, 24 producers | 1,256 | 212 | 414 |
| Cycle of consume, produce and commit: p50 and p99, ms | 14, 21 | 134, 153 | 126, 136 |

Kafka's cycle probably includes a retry back-off of this client, which was not traced. A newer client may do much better.

## Method

Three servers with 4 cores and 16 GiB and one client with 8 cores ran as separate virtual machines (AMD EPYC, ext4). Their traffic passes through a user-space tunnel that shares their cores,
so the network is slower and less steady than a real one. Each has its own virtual disk; whether those share a device, or how it implements a flush, is unknown.

| Measured three times on each idle server | Median (range) |
|---|---|
| Round trip from the client, p50 | 1.46 (1.36-2.42) ms |
| The same, p99 | 3.7 (2.2-14.3) ms |
| Durable direct write of 4 KiB, p50 | 0.12 (0.09-0.14) ms |
| Durable direct writes of 1 MiB | 2,690 (1,250-3,530) MB/s |
| One TCP connection | 107 (30-143) MB/s |

The systems took turns, and each run had a new cluster without TLS. Topics had 24 partitions of three replicas. Producers were idempotent with `acks=all`, values had 100 bytes, and one consumer read everything.
Kafka 4.4.0 ran in KRaft mode with combined roles, a heap of 4 GiB on OpenJDK 17, `min.insync.replicas=2` and otherwise its defaults. "fsync" is `log.flush.interval.messages=1`.
It was built from the release's source against Debian's libraries.

Each load was `vrlog-bench run --keys 100000` for 30 s, in this order:

| Load | Options | Warm-up of vrlog and Kafka |
|---|---|---|
| Single records | `--producers 1008 --partitions-per-producer 1` | 3 s, 20 s |
| 7,500/s | `--rate 7500 --max-batch 100` | 2 s, 5 s |
| Batches | `--producers 24 --partitions-per-producer 1 --batch 500` | 2 s, 3 s |
| Roll, for as long as it took | `--rate 22500 --max-batch 1000` | 4 s |

The Zipf keys skew the partitions only in the open loops, because a producer of a closed loop has one partition.
A step of vrlog's roll is `vrlog node upgrade` to a copy of the binary with another build ID. A step of Kafka's is a controlled shutdown, a start, the wait for full in-sync lists and a
preferred leader election. A step counts until 200 ms after its leaders have returned, and the next starts 1.5 s later.

1.5.0 declared a node slow in two runs, during the batches. In one of them a request timed out, and the roll's first node kept only its usual share of the primaries that it had held, so that step's end is taken from its log. 1.6.0 logged no warning.
