# Reads at the end of a log

## Problem

Since the fix of [bug 208](../bugs/bug-208-deposed-primary-fetch.md), a Fetch that found records committed a barrier entry on every replica.
Each consumer's wait was also a separate request to the shard. `026177bd` on an idle 32-core guest, at 7,500 appends/s, three runs of 3 s:

| Consumers of all 24 partitions | Append p50, ms | Append p99, ms | Delivery p99, ms | Busy cores of 6 |
|---|---|---|---|---|
| 1 | 1.28, 1.33, 1.39 | 2.02, 2.11, 2.17 | 3.58, 3.81, 3.77 | 1.9 |
| 100 | 7.1, 7.1, 9.3 | 13.1, 14.2, 17.2 | 25, 26, 33 | 4.7 |

The targets are a delivery p99 within 1.1 times the append's, and an append p99 with 100 consumers within 1.5 times that with one.
**Neither was measured on an idle machine after these changes:** that run exceeded its time limit and lost its output. `make bench` has the cases `latency` and `fan-out`.

## What needs a confirmed primary

Records are committed, so even a deposed primary returns the right bytes. It cannot know that a successor has deleted them, or appended more.
Ruling that out takes a message that a majority sent after the Fetch arrived. Without a clock, the minimum is one round trip, and no disk is involved.

| Option | Result |
|---|---|
| Accept the commit of an append that was proposed in the last 100 ms | No round trip, but it extends an assumption about time to every Fetch. Rejected. |
| Make DeleteRecords wait for every former primary, or for a lease | The first stops deletions while a node is down, and the second needs clocks. Not built. |
| The check by heartbeats that full disks used | It waited for all proposals first, and so for a flush. |
| **That check, started at once** (`confirm_view`) | Chosen. Acknowledgements follow the apply, so the applied state has all that a reader may expect. Every release answers a new nonce, so it needs no format. |
| One round for all groups of two nodes | Fewer frames with many consumers, but a new message. Not built. |

A group has one round at a time, which serves all reads that arrived before it. ListOffsets, OffsetFetch and refusals use the same round, and
also wait for the proposals before them. The control group keeps its entry. A wait that a commit ends is unchanged, including its limit of 100 ms.

## Sharing

`SharedTails` has one wait for each partition, isolation level and event loop, and keeps its replies for 100 ms, up to 2 MiB a loop. A Fetch that has
missed a reply joins the next query, never one that is in progress. It gets the kept batches with that query's offsets, which also saves the read
that followed each query. Restarting the wait after every reply was rejected by reasoning, because a saturated shard would read for absent consumers.
A query restarts it instead, so the records arrive during the confirmation.

## Pacing

Sharing does not free the loop. Each consumer sends its next Fetch at once, so cheaper requests only become more frequent. After a small response
that left no backlog, `ReadPacer` therefore reads such connections 50 us apart, and closer if more than 200 wait.

The figures are from a machine with a load average of 140 to 170, with data on tmpfs and an optimized clang build. They show at most an order.

| 100 consumers, three alternating runs | Append p50, ms | Append p99, ms | Peak resident MiB |
|---|---|---|---|
| `026177bd` (g++) | 30, 19, 19 | 68, 36, 39 | 45 to 46 |
| No entry, and sharing | 7.6, 16, 17 | 24, 36, 39 | 42 to 43 |
| **And 50 us** | 5.9, 4.3, 6.3 | 17, 14, 29 | 42 to 43 |
| 150 us instead | 7.8, 4.9, 4.2 | 22, 16, 18 | 42 |
| 50 us with jemalloc 5.3 | 5.4, 3.2, 4.7 | 17, 12, 28 | 49 to 50 |
| With mimalloc 2.0 | 4.5, 5.2, 5.3 | 14, 19, 20 | 49 to 51 |
| With tcmalloc 2.10 | 3.4, 3.5, 5.5 | 29, 11, 26 | 53 to 58 |
| One consumer | 0.52, 0.43, 0.43 | 8.3, 10, 7.4 | 42 |

Commit `025b52ae` takes the interval from the environment variable `VRLOG_PACE`. glibc's allocator has about 9% of a profile with 100 consumers, against 21% in 1.5.0.
The others take 15 to 35% more memory for a gain within this spread, so glibc stays. Consumers still share a loop with producers. Moving them
to a frontend first is the next step if the target is missed.

## A stall of 500 ms in each roll

librdkafka 2.16.0 stalled on one partition in each of two in-place rolls, for 510 and 501 ms. My first guess was that every `FENCED_LEADER_EPOCH`
costs `fetch.error.backoff.ms`. Its log shows that a validation ends the back-off, usually after 8 to 110 ms. The long stalls followed an error
from a node whose router had reached the new primary before its leader table named it. That error had no hint, and the next Metadata response had the old epoch.

A long poll now gets the error once the leader table has the epoch, or after 500 ms. Until then the partition returns no records, and delays no other.
librdkafka 2.0.2 sends no epochs, and did not stall in those rolls, so this does not explain a stall of that version.
Three rolls after the change had 68 such errors, and the longest pause of a partition was below 150 ms.
