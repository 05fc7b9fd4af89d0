# Requests that name thousands of partitions

## Problem

[The measurements](../measurements/dense-reads.md) of a consumer with 3,350 partitions on each node show three costs. None of them is a wait for the disk.

1. A Fetch or ListOffsets submitted all its queries in one iteration. A query that finds records also takes a round of heartbeats, so three nodes stalled together.
2. The waits of idle partitions started together, and so expired together every 10.5 s.
3. Each Fetch of a replay queried every partition with unread records, and read only those that fit in 8 MiB. The work of a replay was quadratic.

## Bursts

`QueryPacer` starts a burst once half of the previous one is answered, or after a timeout, which also enlarges the bursts by 32. A request of up to 128 queries is unchanged.
A burst that took more than 1 ms is followed by a pause of the excess, within that timeout. Reads start 128 at a time.

| Queries | Burst | Timeout |
|---|---|---|
| A scan: an offset request, or a Fetch that mostly names partitions new to its connection | 32 | 10 ms |
| Any other Fetch, whose queries are for partitions that have just changed | 128 | 2 ms |

| Option | Outcome |
|---|---|
| A background job | Not built. Its slice measures the submission, which is a twentieth of the work that follows. |
| A fixed number in each iteration | Not built. A frontend's iterations are empty, so the shard would still get all queries at once. |
| A window of queries in flight | Not built. 128 partitions without a primary would block all others. |
| 128 queries and 2 ms for all requests | Built first, and lost. I had guessed 8 us for a query. With an idle group it costs about 35 us on each node, as all four are also backups. The timeout then set a rate above capacity, and the start of a replay still had iterations of 31 and 41 ms. |
| 32 queries and 10 ms for all requests | Not built. With 8 ms between the replicas, a tailing consumer could follow only 4,000 changes of partitions a second. |
| **Each for its kind of request** | Chosen |

The cost is the duration of a scan: 105 round trips for 3,350 partitions, which is 0.25 to 0.5 s on these busy nodes by arithmetic. A consumer's first Fetch on a connection returns nothing until then.
Idle partitions need no round trip, and a first Fetch of those took 40 to 80 ms with bursts of 128, as before.

While bursts remain, an idle partition's wait starts at its query's reply, with a lifetime that depends on its position in the request. Its later waits have the full 10.5 s, so they stay apart.

With that, some wait expires every 3 ms, and its query exposed two faults that the common expiry had hidden. Its latency and its silence both counted from the start of the Fetch, so
one query late in a long poll raised the next timeout to 1 s, or got an error at once. They now count from the query. A Fetch whose response is due also starts no such query,
or on a slow link one would always be in flight. I found both by reading. `WideFetch.ExpiringWaitsCauseNoErrorOnASlowLink` covers them.

## Backlogs

| Option | Outcome |
|---|---|
| Report the previous offsets of a partition that gets no records | Not built. Its high watermark could be 10 s old, which weakens a promise. |
| Omit that partition | Not built. The Java client rejects such a response. |
| A query without a confirmation | Not built. It needs a format, and is still one request for each partition. |
| **A wait at the partition's end** | Chosen. While it lasts, the offsets are as current as those of an idle partition. |

A Fetch queries such partitions in request order, until their estimated backlogs fill the response, from 32 to 128 of them. Records are still read only after a confirmed query. A queried partition loses
its wait, so partitions that do not answer give up their turn. The cost is one further wait for each changed partition of a consumer that is behind on more than 32.
`WideFetch.ReplayQueriesOnlyThePartitionsThatFitInTheResponse` replays 1,000 partitions with fewer than 8,000 requests, against 30,280.

## The cost of an unchanged partition

Half of it was temporaries that the compiler zeroed and moved, and hash lookups. Cursors are now built in place, `PartitionMap` remembers its last block, and `ValidationTracker` uses that map.
In a loop of 3,000 Fetch requests of 3,350 idle partitions with leader epochs and a session, one took 0.95 ms before and 0.46 ms after, including the simulated client (shared machine, one run each).
