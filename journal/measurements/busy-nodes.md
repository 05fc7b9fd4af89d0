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
