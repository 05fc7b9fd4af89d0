# Fetch requests that name thousands of partitions

Four nodes on tmpfs, two pinned cores each, hold one topic of 13,400 partitions, so each leads 3,350. In the first section they have three racks, so two of them hold 13,400 replicas. The generator's own client appends 40,000 records a second with
Zipf keys (exponent 1.4), which leaves most partitions idle. **Every figure is of a shared machine, and of one run of 12 s unless stated,** with a load average of 25 to 200 from compilers.
Temporary counters in the Fetch handler of one node gave the times, and `perf` the shares.

## Before the changes (`611850a8`)

That is 1.6.0 with later bug fixes, and no change for speed.

The limit for a Fetch with no records is one pass over its 94 kB and one over the 140 kB of its response: about 0.05 ms.

| One Fetch of a tailing consumer, p50 (p99), ms | The generator's client | librdkafka 2.0.2 |
|---|---|---|
| From a response to the next request: the client's share | 1.1 (5.7) | **15.5** (31) |
| From the request to its response | 1.7 (8.6) | 3.4 (13) |
| Of that, building the state of 3,350 partitions, in one piece | 0.51 (1.4) | 0.66 (1.7) |
| Building and encoding the response, in one piece | 0.18 (0.86) | 0.24 (1.0) |
| Fetch requests a second | 260 | 48 |
| Those two pieces, as a share of the event loop's time | **21%** | 5% |
| Partitions whose records needed a confirmation by heartbeats | 52% | 91% |
| The consumer's CPU, cores | Below 1 | 2.5, a third of it in mutexes |

**librdkafka's own cycle is four times the node's,** so most of its delivery latency is not the node's. It has no fetch sessions, and visits every partition several times for each request.

| Work that one iteration takes on at once | Requests to partitions | Longest Fetch, ms |
|---|---|---|
| A consumer's first Fetch, also after a takeover or a move to a frontend | 3,350 queries, and then 3,350 waits | 41 to 178 |
| Every 10.5 s, the waits that started together expire together | A query and a new wait for each of 1,300 to 2,900 idle partitions | 28 to 31 |
| Each Fetch of a replay asks every partition with a backlog again, whether or not the response has room for it | 22,000 queries for 2,900 reads, each confirmed by heartbeats on three nodes | 888 to 2,533 |
| A replay starts all reads that fit in 8 MiB. They then pass the read scheduler one at a time. | Up to 1,900 reads | |

Submitting 3,350 queries takes 7 to 16 ms, before any partition has seen one. In a run with even traffic (exponent 0.99), a replay raised the count of iterations above 16 ms
from 1 to 62 in 8 s, and of appends above 33 ms on the server from 127 to 4,600.

The append latencies of these runs are not usable: the producers' own queue for the hottest partition grew, because they sent one record in each request.

## After the changes

[The design](../design/wide-fetches.md) describes them. Four racks now give each node 10,050 replicas, and the producers merge a partition's backlog. The two builds alternated, three runs each, and the histories of the runs with a consumer verified.
The new build has no change of storage or of the event loop, but also the prefetch of producer rows (`94aa49ba`). It lacks the pause after a slow burst, and its scans began with a burst of 128.

| The generator's client, each run, ms | Before | With the changes |
|---|---|---|
| A tailing consumer, 12 s: append p99 | 9.3, 10.0, 9.7 | 7.2, 7.3, 6.8 |
| Its p99.9 | 21, 22, 25 | 12, 13, 15 |
| Its longest append | 42, 49, 58 | 18, 25, 27 |
| Its delivery p99; p99.9 | 15, 16, 20; 26, 28, 35 | 12, 15, 14; 17, 22, 22 |
| Its CPU of a node's event loops, cores | 1.29, 1.28, 1.25 | 1.28, 1.26, 1.28 |
| Also a replay of every partition, 5 s: append p99 | 124, 195, 215 | 22, 11, 8.8 |
| Its p99.9 | 233, 332, 315 | 36, 16, 13 |
| Its longest append | 274, 438, 406 | 45, 23, 18 |
| Its delivery p99 | 139, 219, 248 | 30, 20, 35 |
| No consumer, 5 s, which the changes do not affect: longest append | 22, 24, 13 | 18, 36, 61 |

The last row shows the noise. The steps were measured alone only once each, with three racks:

| Build | Longest append beside a replay, ms | Longest iteration, ms |
|---|---|---|
| Before | 492 | |
| Bursts of 128 for Fetch, staggered waits, and no query of a backlog that does not fit | 532 | |
| Cheaper cursors, and bursts of 128 for ListOffsets | 442 | 31 |
| Scans in bursts of 32 that follow the answers | 182 | 8.7 |

The first two steps therefore gained nothing at the start of a replay, which its ListOffsets and first Fetch decide. The first one alone lowered the p99.9 beside a tailing consumer from 33 to 19 ms.
Cheaper cursors shortened the first piece of a Fetch from 0.51 to 0.37 ms. The consumer then sent 350 requests a second instead of 260, so their share of the loop stayed at 21%.
The gain of the pause was not measured.

| `dense-topic-mixed` through librdkafka 2.0.2, one run each, ms | p99.9 | Longest stall | Consumer's p99 | Its longest stall |
|---|---|---|---|---|
| Before, on the disk | 4,194 | 5,177 | 2,556 | 5,243 |
| With the changes above, on the disk | 80 | 133 | 1,163 | 582 |
| With the pause and that day's other changes, on tmpfs | 55 | 84 | 147 | 414 |

The first row was measured later than the second, not in turn with it, and the disk was shared, so the difference is not all due to these changes.

## What stands in the way

| Target | Obstacle | What could remove it |
|---|---|---|
| A librdkafka consumer's p99 near that of the appends | Its own cycle for 3,350 partitions on each broker is 15 ms, and 20 to 35 ms beside its producers. The node's part is 3 to 6 ms. Mock brokers were not measured with a consumer. | More consumers. Omitting unchanged partitions would shorten only its parsing, and it could miss the end of a partition after a seek. |
| A p99.9 of 50 ms in the mixed case | The shards are about 0.9 busy here before a scan, and confirming an idle group costs each node about 35 us (estimated from the length of a scan). | One round of confirmation for all groups of two nodes, which needs a format |
| The 21% of a loop that a fast consumer takes | Each Fetch still visits all its partitions, also with a session. | Cursors that outlive the request, or a minimum interval between wide Fetch requests. Neither was built. |

Metadata responses, the router's tables and the reads of a replay from a cold disk were read but not changed. None of them appeared in the longest iterations, which were not traced during a roll.
