# Fetch requests that name thousands of partitions

Four nodes on tmpfs, two pinned cores each, hold one topic of 13,400 partitions, so each leads 3,350. The generator's own client appends 40,000 records a second with
Zipf keys (exponent 1.4), which leaves most partitions idle. **Every figure is one run of 12 s on a shared machine,** with a load average of 25 to 40 from compilers.
Temporary counters in the Fetch handler of one node gave the times, and `perf` the shares.

## Release 1.6.0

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
