# Where one append's time goes

The machine and the method are those of [single-records.md](../design/single-records.md): commit `73d4ea85`, runs of 2 s, verified histories. The rate is 7,500 appends/s.

## The hops

One trace of 19,932 entries through all three nodes, along the backup that answered first. Each figure is the mean without the slowest 1%.

| Step | us | Kind |
|---|---|---|
| Primary: from its wake-up until the entry is proposed | 40 | Computing |
| Prepare: send, and the backup's wake-up | 51 | Network |
| Backup: receive, check and queue | 33 | Computing |
| Wait for the WAL write in flight | 157 | Disk |
| Submit the write and its copy | 33 | Disk |
| The writes, and the wake-up | 354 | Disk |
| Reap the completions, and encode PrepareOk | 31 | Computing |
| PrepareOk: send, and the primary's wake-up | 49 | Network |
| Wait for the second vote | 40 | Disk |
| Commit, apply, and answer waiting fetches | 52 | Computing |
| The iteration's sends to peers and its WAL write, which go first | 26 | Other appends |
| Send the responses | 46 | Network |
| **Median inside the nodes** | **921** | |
| The client's p50 in that run | 1,070 | |

The roofline was 0.474 ms: two round trips of 0.109 ms and a write of 0.257 ms. The target of 1.5 times is 0.71 ms.

**The disk takes 584 us, and the two round trips 295 us. Together they exceed the target by a quarter, with no computing at all.** The three nodes keep one virtio queue busy with two writes and two flushes each,
so a write takes 387 us, and an entry first waits for the previous one. [Overlap](../design/wal-writes-in-flight.md) only moves that wait into the device. Computing is 156 us in four steps, each of which includes a system call
or the other entries of its iteration. Nodes with a disk each were not measured.

| Variant, two runs with skewed keys | p50, ms | p99, ms | Consumer's p99, ms | CPU for each append, us |
|---|---|---|---|---|
| 1.5.0 | 1.20, 1.26 | 2.33, 2.56 | 3.62, 3.97 | 252, 261 |
| `4104775b` | 0.97, 0.92 | 1.63, 1.53 | 2.02, 1.94 | 270, 278 |
| An allocation cache, prefetching and shared queries | 0.90, 0.99 | 1.47, 1.61 | 1.82, 2.02 | 269, 270 |
| And one `io_uring_enter` for the write and its copy | 0.97, 0.97 | 1.57, 1.70 | 2.00, 2.11 | 275, 272 |
| And a third request, so that the kernel plugs the device's queue | 0.96, 0.96 | 1.73, 1.57 | 2.11, 1.84 | 268, 266 |

None of the three variants gained, so the writes are still submitted one by one.

## The tailing consumer

Its p99 is 0.27 to 0.43 ms above the append's, and the target allows 0.16. A record that commits between two Fetch requests waits for the rest of the consumer's round trip, and then for one
[round trip to a majority](../design/tail-reads.md), which alone takes about 0.16 ms by the trace above. Only an assumption about clocks could remove that round.

## 100 consumers

| Two runs | Append p50, ms | Append p99, ms | Consumers' p99, ms | Busy cores of 6 |
|---|---|---|---|---|
| The generator of 1.5.0, with three threads that each read a third of every consumer's partitions | 1.53, 1.73 | 2.53, 3.26 | 18.2, 20.5 | 5.0, 5.2 |
| **12 threads with whole consumers** | 1.84, 1.79 | 2.98, 3.36 | **9.1, 10.9** | 5.2, 5.1 |
| And the allocation cache and shared queries | 1.65, 1.81 | 2.69, 4.22 | 8.8, 12.8 | 5.1, 5.3 |
| And client slices | 1.61, 1.68 | 3.01, 3.33 | 9.0, 9.6 | 5.2, 5.3 |
| And reads 35 us apart in bursts of 8, instead of 50 us and 4 | 2.02, 2.33 | 4.16, 4.74 | 8.1, 9.0 | 5.4, 5.4 |

**Half of the consumers' p99 was the generator's.** The second row changes no server code, so it is no gain of vrlog, and its faster consumers make the append's p99 worse: about 2 times that with one consumer, against a target of 1.5.
Of the remaining 9 ms, 3 are the append and 5 are one turn of a node's 100 connections. The last row shortens that turn, and the appends pay for it, because the Fetch requests already take one of each node's two cores.

A saturated loop now moves tailing consumers before producers, which keeps the appends on the shard and the Fetch requests on a frontend.
Three alternating runs of `ef7d4f69`, on another guest:

| 100 consumers | Append p50, ms | Append p99, ms | Consumers' p99, ms |
|---|---|---|---|
| No change of the server | 1.66, 1.71, 2.08 | 2.62, 3.04, 4.29 | 9.2, 9.2, 12.7 |
| Client slices and shared queries | 1.76, 1.94, 2.17 | 2.88, 3.39, 3.84 | 9.0, 9.6, 10.4 |
| **And consumers move first** | **1.23, 1.22, 1.10** | **2.17, 2.21, 1.89** | 9.6, 9.7, 9.0 |
| The same with one consumer, and skewed keys | 1.05, 1.02, 0.91 | 1.84, 1.68, 1.55 | 2.3, 2.1, 1.9 |

The ratio of the append p99s is 1.18 to 1.32, within the target of 1.5. With one consumer the changes gain nothing: without them, p50 was 1.02, 1.00 and 1.04 ms, and CPU 272 to 277 us against 276 to 287.

## TLS, five replicas, 1 MB records and the Java client

One run of the cases `security`, `five-replicas` and `megabyte-records` on `4104775b`. The generator's CPU is not counted.

| | p50, ms | p99, ms | CPU for each append, us | Single records/s | Batched records/s |
|---|---|---|---|---|---|
| Plaintext, three replicas: two runs | 0.97, 1.04 | 1.53, 1.68 | 281, 278 | 227,000, 202,000 | 2.79 M, 2.36 M |
| TLS and SCRAM | 1.09 | 1.81 | 294 | 165,000 | 2.27 M |
| Five replicas on five nodes | 1.20 | 2.11 | 425 | 193,000 | 1.99 M |

Records of 1 MB took 6.4 ms at p50 and 14.2 ms at p99, and a closed loop reached 383 MB/s, which is 57% of the disk's bandwidth on three replicas.

The worst gap is that of single records with TLS, 18 to 27%. In a profile on a loaded machine, libcrypto had 8% of the samples and vrlog's record layer about 2%; the check of the user's rights had 0.3%.
With a warm cache, OpenSSL 3.0 seals a record of 60 or 230 bytes in 0.22 and 0.26 us, so the rest is cache misses in the two cipher contexts of each connection. They are opaque, and cannot be prefetched. **Nothing was changed.**

The case `client-latency` ran only on a machine with a load average of 140, on tmpfs, once for 10 s. Its figures compare the libraries, and say nothing about vrlog's latency.

| Library | Append p50; p99, ms | Consumer's p50; p99, ms |
|---|---|---|
| librdkafka 2.0.2 | 6.4; 45 | 8.1; 48 |
| The current librdkafka | 7.5; 40 | 9.6; 45 |
| The Java client of Kafka 4.4 | 7.1; 39 | 11.8; 54 |
