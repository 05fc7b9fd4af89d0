# The order in which client connections are served

## Problem

With 1,008 producers and one record a request, a closed loop reached 750,000 appends/s, but an open
loop met p99 <= 10 ms only up to about 200,000. At 400,000/s, p99 was above 50 ms.

The figures are from the reference set-up on guests that ran nothing else, with runs of 1.5 to 2 s.
Each table is from another guest, so compare only within a table.

## Finding the cause

I suspected write-back, checkpoints, the consumer and the generator. One run of each at 400,000/s:

| Variant | p50 / p99, ms | Frontend busy |
|---|---|---|
| Unchanged, two runs | 10.8 / 52 and 11.8 / 54 | 97% and 92% |
| No consumer | 11.0 / 45 | 96% |
| A 512 MiB WAL, for a quarter of the checkpoints | 13.1 / 59 | 96% |
| Direct segment writes | 10.4 / 41 | 96% |
| Each loop pinned to one core | 11.7 / 52 | 96% |
| Reno instead of BBR | 11.0 / 48 | 93% |
| Disk threads under `SCHED_BATCH` | 8.7 / 35 | 99% |
| A generator that spins, so that no send wakes a thread | 8.1 / 29 | 94% |
| 6 generator threads instead of 17 | 7.3 / 29 | 94% |
| No client on the shard, which is then 34% busy | 15.2 / 87 | 100% |

None of those suspects was the cause, and the generator's lateness was 0.2 ms at p99. The frontend is
saturated, with three quarters of its samples in the kernel. It serves its 272 connections in rounds, and a
request waits for its connection's turn. A producer has at most five requests in flight, so a sixth
waits in the client, and then for another whole round.

The generator adds to the tail: on loopback the node's `send` pays for waking it, and 17 threads load
the connections unevenly. I left it unchanged, because tuning it would not make vrlog faster.

## Changes

Each row adds one change to the row above. Median p50, then median and range of p99, in ms, of three runs.

| Change | 300,000/s | 400,000/s | One partition, 100,000/s | Closed loop |
|---|---|---|---|---|
| None | 9.2; 25 (24 to 25) | 15; 83 (71 to 84) | 19; 41 (38 to 44) | 741,000/s |
| 32 reads an iteration instead of 128 (`8ece2dd`) | 7.3; 19 (19 to 22) | 11; 60 (51 to 63) | | 678,000/s |
| Producers with a full window first (`7ec8a7b`) | 6.7; 16 (13 to 17) | 8.8; 58 (45 to 73) | | 725,000/s |
| Small requests in shared blocks (`4f0c0f8`) | 6.3; 18 (15 to 20) | 8.4; 42 (29 to 64) | 12; 33 (29 to 38) | 740,000/s |
| Every third further connection on the shard | 7.8; 16 (14 to 20) | 12; 58 (45 to 82) | 5.1; 12 (8.8 to 12) | 660,000/s |

- **Shorter iterations.** A request leaves the frontend at the end of one iteration, and its response at
  the end of another. An [earlier trial](append-path.md) of this setting had shown no gain. The closed
  loop's ranges overlap (621,000 to 746,000 against 640,000 to 767,000).
- **Shared blocks** have the weakest evidence: their gain is within the spread. I kept them because p50
  also fell from 3.1 to 2.6 ms, in medians of three runs with 336 producers on one partition. A pending
  request keeps its whole block alive, so a loop has at most 2 MiB of them.
- **Clients on the shard** are a trade-off. With 1,008 connections on one node they divide p99 by three.
  With 336 they gain nothing and cost 11% of the capacity, because the shard then saturates (93% busy,
  the frontend 48%). The final rule (`f40d8c9`) therefore starts at 320 connections on the frontend. That
  threshold is fitted to these two cases, and a closed loop with 1,000 connections on every node
  probably pays the 11%.

## What did not work

- **One entry of a group at a time** (`7c9e5c3`, since removed) makes entries fewer and larger. At
  400,000/s the shard went from 87% to 78% busy, and latency stayed at 10.9 / 51 ms. It would add up to a
  round trip on a real network.
- **No frontend:** 458,000/s in a closed loop. **Two shards and no frontend**, with 16 reads an iteration:
  738,000/s, and 9 / 43 ms at 400,000/s in one run, which is no better than the default.
- **mimalloc** and **huge pages for the heap** gave 788,000 and 768,000/s against 748,000, in one run each.

Moving a live connection to the less loaded thread has since [replaced](cores.md) the fitted threshold.
