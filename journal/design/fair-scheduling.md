# Heavy clients, forwarding and quotas

## Problem

One kind of client could take a node from all others, because every queue was first in, first out.

| Load | Queue, found by reading the code |
|---|---|
| 15,000 TLS clients | A handshake's second step waited behind all first steps, while `authentication_timeout` ran. |
| 64 producers of 1 MB records | Up to 64 MiB for each loop were ahead of a small append, in the WAL and on the peer connections. |
| Highly compressed batches | A small compressed batch waited for one job of every other connection. |
| A drain under 400 consumers | 400 replies of 900 kB formed one frame, above the 64 MiB at which a peer connection is closed. |

## First design

- **Handshakes.** Later steps have priority, a first step is dropped if its client has left, and the wait does not count
  against the timeout. The thread runs at nice 5, and an iteration accepts 4 TLS connections instead of 64.
- **Large requests** wait in the Kafka server, before any shared queue. Priorities inside the WAL and on the replication lane
  would not help a light client of the same partition, and were not built. The window applies only within 5 s of a light
  append. A request leaves it after 25 ms, so that a partition without a primary stops no other.
- **Decompression** has a second tier. A batch's cost is unknown until it is decoded, so the first tier gives up at 128 KiB. That
  work is repeated, at most once for a request.
- **Forwarding** is paced by the sender's own send queue, which needs no credits and so works at format 3. Merging equal reads on
  the forwarding node was rejected: a read that joins one in flight gets a high watermark from before it started. The
  primary instead sends equal data once in a frame, from format 5.
- **Quotas** are token buckets of one atomic time each, shared by a node's loops. Dividing a rate among the loops would give a
  client with one connection only a part of it. Unlike Kafka, a Fetch beyond its quota returns its records.

It left a light client's p99 at 25 to 30 ms, and the slowest heavy client at 3% of the fastest's rate.

## Method

Three nodes have two cores each and share one disk. The light client is librdkafka 2.0.2. Each figure is one run, of 3 to 8 s
unless noted. Other benchmarks used the same disk, so the light client's p99 alone varied from 1 to 32 ms there.

## Large records

| On the disk | Light p50 / p99, ms | Heavy batches/s | Slowest / fastest |
|---|---|---|---|
| 1.2.4 | 176 / 492 | 202 | 0.39 |
| A window for each loop | 22 / 252 | 171 | 0.04 |
| One queue and window for the node | 6.7 / 17.7 | 157 | 0.84 |
| And idle time, aiming at a delay of 4 ms | 0.7 / 6.5 | 65 | 0.67 |
| At 7 ms | 1.5 / 7.4 | 111 | 0.85 |
| **At 6 ms**, four runs | 1.5 / 7.2, 7.3, 7.6 and 45 | 58 to 82 | 0.81 to 0.93 |

One request at a time was not enough: each record is written six times, so the disk stays busy. A completed request now
stays charged for up to three times its flight time. The heavy clients pay about 60% of their rate for this, but only while
light producers append several times a second and are delayed. In the run with 45 ms, the light client had 32 ms alone.

## Decompression

A loop that failed to preempt a decompression thread waited for that thread's time slice of 20 ms. With two threads, on tmpfs:

| Slice, nice value | 20 ms, 5 | 4 ms, 5 | **1 ms, 5** | 0.2 ms, 5 | 1 ms, 10 | `SCHED_IDLE` |
|---|---|---|---|---|---|---|
| Light p99, ms | 4.9 | 5.2 | 3.7 | 3.2 | 1.8 | 0.6 |

A lower priority would starve ordinary compressed batches on a busy node. The whole case, on the disk:

| | Light p99; with gzip, ms | Heavy batches/s | Slowest / fastest |
|---|---|---|---|
| 1.2.4 (26 ms alone) | 25; 3,921 | 30 | 0.04 |
| First design | 23; 20 | 27 | 0.05 |
| Now, two runs | 4.9 and 5.1; 4.7 and 6.5 | 32 and 29 | 0.75 and 0.80 |

The last row also gains from placing connections by load, which keeps these clients on one loop and so on two threads.

## Reconnection

The benchmark was the limit. The machine's OpenSSL prefers P-384, which costs each side over 4 ms a handshake, so the client
processes missed their own timeouts and no build admitted anyone. They now compute each ClientHello in advance. `perf`'s scheduler
events showed that the light client waited mostly for those processes, even under `SCHED_IDLE`, so it has its own core.

| 15,000 clients, timeouts of 8 to 12 s | Seconds | Over the node's CPU time | Connected p99 / steady |
|---|---|---|---|
| First design, tmpfs | 65 | 0.84 | 2.2 |
| Now, tmpfs | 70 | 0.81 | 3.8 (4.0 ms) |
| Now, disk, two runs | 67 and 70 | 0.83 and 0.81 | 5.6 and 5.8 |

- **The connected client's target of 2 is missed.** With 900 clients the ratio was 1.3 to 1.9. The long runs were not traced, and
  other work on the machine is not excluded. 1.2.4 was not measured with the corrected clients.
- **Recent clients first.** Timeouts with jitter did not need it. With 4,000 staggered clients and one fixed timeout of 2 s, the oldest
  handshake is always about to be abandoned: 498 were in after 25 s, and now 3,546.
- **One pool on half of the cores** replaced a thread for each loop, because the trace showed loops preempted by handshakes until the
  next tick. Its gain is not shown by itself, and the table does not show one.
- libssl verified the node's own chain in every handshake, which was 3% of the samples. It is now built once.
- No gain: one accept every 250 µs (1.9), and with it a slice of 1 ms at nice 10 (1.6), against 1.3.

## Drain under 400 consumers

| Delivery p99 / steady | Other topic | Large records | Peer disconnections |
|---|---|---|---|
| 1.2.4, disk | 159 (5.2 s) | 1.5 | 15 |
| First design, tmpfs like the rest | 531 (463 ms) | 1.1 | 0 |
| Large outputs share a budget, and small reads ignore the output budget | 722 (565 ms) | 1.0 | 0 |
| And a preferred read replica instead of a refusal | 10 (35 ms) | 0.7 | 0 |
| The same over 30 s | 1.1 (1.8 ms) | 0.9 | 0 |

I suspected the large responses, wrongly. The drained node refused one Fetch, and librdkafka then waits `fetch.error.backoff.ms`.
It follows a preferred read replica (KIP-392) at once. The two budget changes stay because they remove waits that unit tests
reproduce. The longest delivery is still 101 ms, the producer's `retry.backoff.ms`, since Produce has no such field.

## Quotas

librdkafka 2.0.2 and 2.16 and the Java client, at three to six times their quotas, got 1.00 of the request rate. Counting only
their records, they got 0.96 to 0.97 of the producer byte rate and 0.91 of the consumer byte rate, with no error or rebalance.

## Remaining

- The window ignores the load that a node receives as a backup, and light consumers.
- Decompression threads belong to a loop, so senders on different loops can get different shares.
- By its source, librdkafka backs off at a second redirection within a minute. It also keeps a read replica for five minutes unless
  it sees the leader change, so after an undrain a hint may not move it off a replica that goes silent.
- The whole-node simulator's records are too small to reach the window or the large-reply queue, and it sets no quota. Unit tests
  cover them on the simulated network.
