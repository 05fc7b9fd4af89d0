# Where the time goes on dense nodes at 40,000 records a second

Four nodes with two cores each serve one topic of 13,400 partitions, with Zipf keys (1.4), mixed sizes, four producers and a tailing consumer, and no event. They were in three racks, so two had 13,400 replicas and two had 6,700. The code is `611850a8`, which has the storage and the event loop
of 1.6.0, plus temporary tracing of each iteration, WAL write, append, checkpoint and segment job. The disk is one virtio queue with ext4 and no journal. Each column is **one run on a
shared machine**, whose other cores were 90% busy with compilers. Both histories verified. Each run passed about ten WAL laps, and its write buffers were full after 20 s.

**The limit** is the client's latency against brokers that do nothing, plus the roofline: 8.0 + 0.8 ms at p99 for librdkafka with its linger of 5 ms, and 0.4 ms at p50 and 0.8 ms at p99 for the generator's own client.

| p50; p99; p99.9; longest, ms | Own client, 56 s | librdkafka 2.0.2 on 16 cores, 70 s |
|---|---|---|
| Producers | 2.8; 154; 340; 442 | 11; 1,180; 2,753; 4,030 |
| Consumer | 5.8; 158; 344; 446 | 29; 1,196; 2,753; 4,063 |
| The generator's lateness | 0.02; 0.5; 3.4; 8 | 0.03; 5.8; 9.0; 18 |
| **The nodes' own measurement of an append** | 1.7; 7.5; 19; 146 | 1.3; 7.7; 12; 159 |
| A WAL write | 0.5; 3.7; 9.6; 132 | 0.4; 4.6; 7.4; 119 |
| An iteration of the busiest shard | 0.09; 1.3; 3.0; 20 | 0.05; 0.9; 2.4; 27 |
| Requests a second | 27,000 | 13,000 |

The next table divides the time of the appends by what the shard of the primary's node did meanwhile. Computing includes its work for other requests.

| Own client (librdkafka) | Mean, ms | Computing | Sending | Submitting writes | Preempted | Asleep, with a WAL write in flight | Asleep otherwise |
|---|---|---|---|---|---|---|---|
| Fastest 90% | 1.7 (1.5) | 55% (49%) | 12% (11%) | 6% (6%) | 3% (2%) | 22% (29%) | 2% (3%) |
| Slowest 1% | 15 (12) | 42% (35%) | 2% (4%) | 2% (2%) | 14% (8%) | 39% (49%) | 2% (1%) |
| Slowest 0.1% | 62 (42) | 23% (22%) | 1% (2%) | 1% (1%) | 2% (5%) | **73% (70%)** | 0% (0%) |

## Why the last were last

| Cause | Evidence |
|---|---|
| The kernel writes the directories of the new topic at once. | Once in each of three runs, 13 to 21 s after the creation, the device wrote 310 to 350 MB more than usual, and WAL writes took 119 to 143 ms. The 80,400 directories have 329 MB of blocks, and in a fourth run `Dirty` fell by 328 MiB at such a burst. |
| A full write buffer writes the logs that have waited longest, and those are nearly empty. | Segment jobs rose from 35 to between 210 and 880 a second on each node. The median of a new file had 0.7 KB, and that of the sync after it 0.3 KB. In the busiest 2 s, the p99 of a WAL write was 6.6 ms instead of 2 to 3.5. |
| The client multiplies each delay. | A connection has five requests of one partition each in flight. A stall of 146 ms on the nodes became 442 ms, and a p99 of 11 to 14 ms became 53 to 81 ms. |
| librdkafka lacks CPU. | Its broker threads used 14 cores and waited 5 s a second for one. Its p99 stayed above 450 ms in intervals in which no append took 11 ms on a node. |
| Other programs on the disk | One burst of 750 MB, which delayed the WAL for 96 ms |

These guesses were wrong:

| Guess | Measurement |
|---|---|
| Long iterations | 4 of the busiest shard's 280,000 exceeded 8 ms. The profile of those above 2 ms is as flat as that of the others. |
| A partition's first append waits for its offset reservation. | The first entry of view 0 has made it. |
| Checkpoints and WAL laps | A lap takes 5.5 s, and a node takes 300 to 530 checkpoints a second. Before the write buffer was full, the nodes' p99 was 4.2 to 6.7 ms beside them. |
| Waking idle groups, ticks and heartbeats | They take about 12% of a shard, in background jobs. |
| The kernel worker that flushes after an io_uring write starts late. | It started after 0.05 ms at p50, and 0.33 ms at p99. |

Digests begin after 60 s and the scrubber later, so these runs say little about them.

## After the changes to the storage

The changes are the [order of segment writes](../design/write-order.md), the [write-back of directories](../design/directory-write-back.md) and the
[WAL's spare buffers](../design/batched-appends.md#small-writes-leave-the-huge-pages-alone). This is one traced run of 86 s with the generator's own client, on the same shared machine, and its history verified.
It had four racks and so 10,050 replicas on each node, and it includes the [paced reads](dense-reads.md). It passed 16 WAL laps, the first periodic checkpoints and the first digests.

| p50; p99; p99.9; longest, ms | Before | After |
|---|---|---|
| Producers | 2.8; 154; 340; 442 | 3.0; 24; 53; 108 |
| Consumer | 5.8; 158; 344; 446 | 6.1; 29; 59; 120 |
| The nodes' own measurement of an append | 1.7; 7.5; 19; 146 | 1.7; 7.1; 11.5; 45 |
| A WAL write | 0.5; 3.7; 9.6; 132 | 0.6; 3.4; 6.7; 41 |
| An iteration of the busiest shard | 0.09; 1.3; 3.0; 20 | 0.08; 0.9; 1.9; 10 |

| After | Mean, ms | Computing | Sending | Submitting writes | Preempted | Asleep, with a WAL write in flight | Asleep otherwise |
|---|---|---|---|---|---|---|---|
| Fastest 90% | 1.7 | 58% | 11% | 6% | 3% | 20% | 1% |
| Slowest 1% | 9.0 | 48% | 5% | 3% | 14% | 29% | 1% |
| Slowest 0.1% | 14 | 43% | 4% | 2% | 21% | 29% | 1% |

The case `dense-topic` measures librdkafka at 1,000 records a second beside that load. These are one run each of 30 s, after 10 s of warm-up, with 10,050 replicas on each node and checked histories.
The machine's load average was about 100, and the generator's own lateness was 11 and 16 ms at p99.9.

| p99; p99.9; longest stall, ms | 1.6.0 | After |
|---|---|---|
| Producers | 53; 88; 184 | 34; 46; 72 |
| Consumer | 352; 573; 467 | 71; 89; 130 |

### What stands in the way of 17, 21 and 50 ms

| Obstacle | Measurement |
|---|---|
| The host and the other programs | In the 13 intervals of 4 s in which the host withheld under 1% of the CPU time, the producers' worst p99 of a second was 9 to 22 ms, and their longest append 18 to 47 ms. In the other 8 they were 18 to 82 ms and 31 to 108 ms. |
| The client's window | 16 connections with five requests each carry 27,000 requests a second, so they queue once an append takes 3 ms. |
| The shards are 74 to 81% busy. | The profile is flat: about a third is the kernel, and no function of vrlog has 2% by itself. Each entry goes to three nodes, and most hold one or two records. |
| Device operations | The WALs make most of the requests to the device. Each small write is three synchronous ones: the ring, its copy and an end block. Omitting the end block while another write follows would save a third. It changes what a boot can prove, and was not tried. |
| Even traffic | With Zipf 0.99 over a million keys at 20,000 records a second, every partition is active. A node then still makes 560 to 990 segment jobs a second with the new order, against 750 to 1,130, because 48 MiB give each log only a few KB. A larger `write_buffer_size` was not measured. |

Checkpoints no longer show: in intervals of 20 ms with over 100 of them, the longest append had a p99 of 12.2 ms, against 12.6 ms in those with none.
