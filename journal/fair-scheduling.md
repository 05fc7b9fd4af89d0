# Heavy clients, forwarding and quotas

## Problem

One kind of client could take a node from all others, because every queue was first in, first out.

| Load | Queue, found by reading the code |
|---|---|
| 15,000 TLS clients | A handshake's second step waited behind all first steps, while `authentication_timeout` ran. |
| 64 producers of 1 MB records | Up to 64 MiB for each loop were ahead of a small append, in the WAL and on the peer connections. |
| Highly compressed batches | A small compressed batch waited for one job of every other connection. |
| A drain under 400 consumers | 400 replies of 900 kB formed one frame, above the 64 MiB at which a peer connection is closed. |

## Design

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

## Measurements

One run of 4 s each, with three nodes on two cores each, at a load average of 110 to 380 on 32 vCPUs. The light client is
librdkafka. Data was on tmpfs unless noted; alone, its p99 was 6 to 8 ms there and 31 to 67 ms on the disk. These
figures show only differences of an order of magnitude, and no change was measured by itself.

| Case | Before | After |
|---|---|---|
| `large-records`: light p50 / p99, ms | 328 / 1,163 on the disk. On tmpfs, heavy appends timed out in both runs. | 8.6 / 25 and 8.1 / 20 |
| Its heavy batches/s | 220 on the disk | 239 and 264 |
| `decompression`: light p50 / p99, ms | 8.5 / 72 | 0.8 / 24 and 0.9 / 33 |
| Its light client with gzip: p99, ms | 9,995 | 25 and 23 |
| Its heavy batches/s | 9.3 | 8.1 and 8.2 |
| `consumer-drain`: peer disconnections | 107 (on the disk) | 0 |
| Its delivery p99 / steady: large records; other topic | 6.1; 28 (on the disk) | 0.7; 1.9 |
| `reconnection`: clients in after 60 s | Not run | 0 with 6 client processes, 2,136 with 60 |

- **10 ms was not reached.**
- The drain ran at 2 records/s, which saturated the steady state too (p99 6 to 8 s). The case now sends 1 record/s, and has not run so.
- **The reconnection target is not shown.** The node used about 55 s of CPU time, and the only refusals that it logged were clients
  that took 10 s beyond their wait for the handshake thread. The Python clients were probably too slow on that machine for their own
  timeout of 10 s, but a cause in the node is not excluded. A test shows only that started handshakes overtake others.

## Remaining

- Run all four cases on a quiet machine, and `batched` and `sizes` for the cost of the window.
- If reconnection still fails, serve first steps newest first: the oldest client is the nearest to its timeout.
- The p99 beside compressed batches is close to the 20 ms time slice of `ThreadClass::kComputation`. Try a shorter one.
- Each loop has its own window. A node therefore has two large requests in flight at least, and the slowest heavy client got 2% of
  the fastest's rate (12% before), probably because few of them were on the frontend. One window for the node should fix both.
- The window ignores the load that a node receives as a backup, and light consumers.
- The whole-node simulator's records are too small to reach the window or the large-reply queue, and it sets no quota. Unit tests
  cover them on the simulated network.
