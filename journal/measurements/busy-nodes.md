# Where the time of busy nodes goes

The load is that of `four-cores`: three nodes of four cores on one disk, 24 partitions, 4,032 connections, one record a request, Zipf keys and a verified history.

## Before any change

**Shared machine, one run of 3 s for each cell.** Other builds ran at idle priority on the same cores, and the generator had twelve. The p99 varies threefold between runs there, so only CPU, counts and medians compare.

| | Shards | 25,000/s: cores; p50, ms | 300,000/s: cores; p50; p99 | 450,000/s: cores; p50; p99 |
|---|---|---|---|---|
| 1.5.0 | 1 | 3.8; 1.9 | 8.8; 11.9; 35 | 9.2; 33; 154 |
| 1.6.0 | 2 | 5.1; 1.7 | 10.2; 7.6; 28 | 11.0; 14; 41 |
| Main | 2 | 5.3; 1.5 | 10.0; 9.7; 29 | 11.0; 14; 41 |
| Main, `shard_count = 1` | 1 | 4.6; 1.2 | 9.1; 12.0; 29 | 9.3; 31; 119 |
| Main, `shard_count = 4`, no frontend | 4 | 6.4; 1.8 | 11.2; 5.4; 25 | 11.8; 11; 24 |

The [default shard count](../design/node-sizing.md) (`488abf14`) gives these nodes two shards. That explains all of the added CPU at high rates, and half of it at 25,000/s. But one shard is saturated at 300,000/s, so returning to it is no fix.

**The limit.** An append needs two round trips and one durable write, or about 0.5 ms. A receive and a send take 16.5 us here, of which the kernel has 13, so twelve cores allow 730,000 requests/s without any replication.

| Mean time of an append at 300,000/s, from timestamps at each stage | ms | It waits for |
|---|---|---|
| Before its dispatch and after its result | About 1 | Its connection's turn, behind a burst of responses |
| To the shard, and back | 0.59 + 0.53 | An iteration of each loop |
| Admission | 0.48 | The pacer |
| Prepare, and PrepareOk | 0.55 + 0.73 | Iterations of the shards |
| In a WAL | 3.3 | The write in flight, its own write of about 1 ms, and **an end block**, because the mean write has 45 KB |
| From its entry to the commit, which contains the last two rows | 4.1 | |

| Loops of one node at 300,000/s | Busy | Reading from or sending to clients | Mean iteration, us |
|---|---|---|---|
| Each of two shards | 0.85 to 1.0 | 0.25 to 0.35 | 120 to 1,700 |
| Each of two frontends | 0.6 to 0.8 | 0.5 to 0.6 | 40 to 80 |

**Saturated shards keep a third of the clients, while the frontends are idle for a third of the time.** A WAL round releases its responses in a burst, so a frontend's clients wait for 0.6 ms even then.
The balancer adds that wait to the load, and finds the loops equal. An append waits for six iterations of shards, and only two of a frontend.

| Share of one node's CPU, % | 25,000/s | 300,000/s |
|---|---|---|
| Sending, including the receiver's TCP code and its wake-up | 28 | 29 |
| Receiving | 5 | 11 |
| `epoll_wait`, with sleeping and waking | 13 | 6 |
| Waking another loop | 5 | Under 2 |
| Starting WAL writes | 7 | Under 2 |
| Producer rows: cache misses in their binary search and their windows | 2 | 7 |
| `malloc` and `free` | 4 | 6 |
| Segment threads | 1 | 4 |

At 25,000/s nothing is batched: each append has its own entry, and the loops sleep 37,000 times a second. Frontends take 1.1 cores there. The burst of new connections starts them, and
they never stop, because a shard that batches less than it could is 70 to 85% busy at any rate, which the balancer takes for a lack of room.

## After the changes

[The design](../design/busy-nodes.md) has each change. **Shared machine, alternating runs of 3 s after 2 s of warm-up, with verified histories.** No bisection was run, so the rate at p99 <= 10 ms is **not measured**:
on that machine no build has such a p99 at 314,000/s, not even 1.5.0, which has it on a quiet one.

| Four cores a node, every run | 1.5.0 | 1.6.0 | `04782c75` before its rebase |
|---|---|---|---|
| 25,000/s: cores | 4.1, 4.1, 4.2 | 5.3, 5.4, 5.3 | 3.9, 4.1, 4.1 |
| p50, ms | 1.9, 1.7, 1.6 | 1.4, 1.3, 1.7 | 1.2, 1.2, 1.2 |
| 314,000/s: cores | 9.0, 9.1, 9.1 | 10.2, 10.2, 10.1 | 9.1, 9.2, 9.5 |
| p50, ms | 8.7, 10.0, 10.8 | 8.0, 5.9, 5.1 | 3.5, 4.4, 6.3 |
| p99, ms | 26, 31, 38 | 27, 35, 24 | 14, 30, 23 |
| 480,000/s: p50; p99, ms | 26; 147 | 14; 47 | **17; 56** |
| Closed loop, five in flight, thousands/s | 351 | 509 | **441** |

The last two rows are the cost of one shard. `shard_count = 2` had 483,000/s in a run in which 1.6.0 had 477,000.

| Two cores a node, runs of 2 s | 1.6.0 | The same build |
|---|---|---|
| `latency`: p50, ms | 1.38, 1.22 | 1.15, 1.07 |
| Cores | 1.87, 1.86 | **1.98, 1.98** |
| `fan-out` with 100 consumers: p99, ms | 7.5, 7.2 | 6.6, 4.9 |
| `capacity`, thousands/s | 507, 437 | 590, 540 |
| `batched`, millions/s | 3.09, 2.76 | 3.29, 2.92 |

That build has all other changes since 1.6.0, so these differences are not all from this work. The added CPU of `latency` was not traced.

At 300,000/s with one shard, the mean append now spends 0.44 + 0.49 ms between the loops, 0.37 in admission, 0.37 + 0.46 in Prepare and PrepareOk, 1.6 in a WAL, and 2.7 from its entry to the commit (one run).

## What stands in the way of 480,000/s

- **Sockets.** A request costs 16.5 us in its loop, and each connection carries one every 8 ms, so none share a system call. At 480,000/s that is 2.6 of a node's four cores, and the segment threads take 0.2.
- **The shard.** At that rate it is running or runnable for 95% of the time. With two shards, the three nodes used 11.2 of their twelve cores.
- **The scheduler.** Four loops and the segment threads share four cores, and each loop is runnable but not running for 6 to 10% of the time.

At 25,000/s the remaining CPU buys latency: without its frontend, a node's shard batches more, and the cluster takes 2.7 cores at a p50 of 2.4 ms.
