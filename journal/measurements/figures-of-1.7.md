# Figures on the way to 1.7.0

Each comparison alternated with 1.6.0 (`f9e94ebe`) on a 32-vCPU AMD EPYC guest that ran nothing else, with one disk for all nodes. The newer commit's suite and generator drove both in the last two
sections. Every history verified. A cell lists the runs in order, or their median and range.

## The cost of the first fixes

`611850a8`, in runs of 10 s. Every range overlaps.

| | 1.6.0 | `611850a8` |
|---|---|---|
| `latency`: p99, ms | 1.55 (1.53-1.63) | 1.61 (1.58-1.63) |
| `roll`: p99.9, ms | 5.7 (5.5-5.9) | 5.2 (5.2-6.9) |
| `roll`: longest stall, ms | 8.8 (7.7-9.7) | 7.6 (7.5-10.1) |
| `capacity`, thousands/s | 601 (599-615) | 616 (603-651) |

## A dense topic with no event

`dense-native`, for 20 s after a warm-up of 20 s. `f8d28429` has all changes of [dense-topic](dense-topic.md), [dense-reads](dense-reads.md), [dense-rolls](dense-rolls.md) and [busy-nodes](busy-nodes.md),
which say what is known of each one alone.

| | 1.6.0 | `f8d28429` |
|---|---|---|
| p50, ms | 1.71, 2.03, 2.37 | 1.84, 1.97, 1.90 |
| p99, ms | 45.1, 5.8, 9.3 | 4.9, 5.3, 5.4 |
| p99.9, ms | 182, 9.2, 15.2 | 8.3, 9.0, 9.9 |
| Longest stall, ms | 211, 16, 27 | 16, 18, 23 |
| The consumer's p99, ms | 48.1, 9.5, 13.1 | 7.8, 8.1, 8.1 |
| The consumer's longest stall, ms | 217, 21, 33 | 19, 24, 25 |
| The nodes' p99.9 with the warm-up, upper bound of its bucket, ms | 16, 8, 8 | 8, 8, 8 |
| Their longest append, likewise | 262, 262, 262 | 16, 16, 16 |
| Their longest iteration, likewise | 66, 66, 66 | 8, 8, 8 |
| Segment writes a second on a node | 132, 130, 130 | 61, 62, 61 |
| Segment syncs a second | 19, 21, 21 | 26, 27, 27 |
| Busy cores of a node | 1.39, 1.41, 1.44 | 1.38, 1.39, 1.39 |
| Peak resident MiB | 382, 382, 384 | 381, 382, 378 |

The median of 1.6.0 also meets 17, 21 and 50 ms here. Its long stall occurred in every run, and fell into the warm-up in two. The gain is the removal of that stall, and the other ranges overlap or nearly do.

### The clients

The targets come from a load of stock producers, on which 1.6.0 had a p99 of 26 ms, a p99.9 of 93 and a stall of 262. This case does not reproduce that load, so its figures cannot be compared with those.

| Attempt | Result |
|---|---|
| Four librdkafka 2.0.2 producers at 40,000 records/s, Zipf 1.4 | A p99 of 3.0 s against mock brokers, and of 2.6 s against 1.6.0 (one run each). The client visits every partition for each request. |
| librdkafka 2.16; Zipf 1.7 or 2; two producers | A p99.9 above 300 ms against mock brokers (shared machine) |
| The generator's own client, with one record a request | Five requests in flight could not carry the busiest partition. It now merges a backlog. |
| That client beside librdkafka at 1,000 records/s | Kept, as `dense-topic` |
| The Java client | Not tried. It sends many partitions in one request, and is the likeliest to carry this load. |

The first runs had three racks, which gave two of the four nodes 13,400 replicas.

## Four cores a node

`four-cores`, with measurements of 3 s. The rates of its search depend on each run's closed loop.

| | 1.6.0 | `f8d28429` |
|---|---|---|
| Thousands/s at p99 <= 10 ms | 202, 262, 208 | 221, 237, 268 |
| Closed loop with one in flight, thousands/s | 261, 262, 205 | 256, 243, 253 |
| With five | 497, 523, 476 | 471, 446, 476 |
| The lowest rate, thousands/s | 24.9, 26.2, 23.8 | 23.5, 22.3, 24.0 |
| Busy cores at that rate | 5.3, 5.4, 5.4 | 4.0, 3.8, 4.0 |

The new median of the first row lies inside the range of 1.6.0, so it shows no gain. 1.5.0 did not run. One shard saves a quarter of the CPU at the lowest rate, and costs 5% of the closed loop;
[busy-nodes](../design/busy-nodes.md#the-shard-count-of-four-cores) has that choice.
