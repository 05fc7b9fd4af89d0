# Dense nodes in release 1.6.0

Unless stated, every figure is one run on a 32-vCPU guest with a load average of 85 to 100 from compilers. Counts and CPU
times are usable there; latencies are not benchmark results.

## Why librdkafka fell behind on a topic of 10,000 partitions

In a stress test of 1.5.0, an idempotent producer of 2,000 records a second was up to 231 s behind, and a consumer reached a
third of the partitions only after 250 s. librdkafka's mock brokers replicate and sync nothing, so they show the client's share.
The case `client-share` repeats the producer's rows. The client is librdkafka 2.0.2.

| One topic, 8 s of load | Mock brokers | 1.5.0 | 1.6.0 |
|---|---|---|---|
| Producer of 1,000 partitions at 2,000/s: p99 | 8 ms; 10 ms | | 5 ms |
| Of 10,000: p99 | 0.2 s; 0.3 s; 2.1 s | 4.4 s | 0.07 s; 4.8 s |
| Its rate in the last of those runs | 2,000/s | 1,560/s | 1,580/s |
| Its CPU time | 17 s | 14 s | 13 s |
| Of 10,000 at 4,000/s: rate; p99 | 2,920/s; 6.8 s | | |
| A consumer finds the end of 10,000 partitions: time; its CPU time | 15.5 s; 25 s | 11.8 s; 13 s | 15.6 s; 20 s |

In the first run against 1.6.0, no append took more than 16 ms on the server. **The client is the limit:** with brokers that
used 0.7 s of CPU, it took about 1 ms of CPU for each record and could not exceed 2,900 records a second. It visits every
partition of a connection for each request, and sends one partition in a request. At 2,000/s it has little or no capacity to
spare, so the backlog of a restart takes many times the outage to drain. The consumer needs 12 to 16 s for its positions
with any broker. I did not repeat the restarts against the mock brokers, so the 231 s and 250 s themselves are inferred from this.

## One entry on 1,200 partitions

In a closed loop with five requests in flight on each of 1,200 connections, an entry held 4.7 records, so waiting longer cannot
join more. An append took 41 us of CPU on three nodes, against 8.8 us with 24 partitions, and the ratio of the rates was 0.22.
The shard spent 76% of its time in vrlog's own code, and no function above 5.6%. The leading ones, such as `Log::get_slot` and
`SegmentLog::is_backlogged`, are a few instructions that first touch an object. The target of 0.4 needs about half the
cache misses for each entry, or partitions that share a group.

## Iterations in an upgrade with 10,000 replicas

A profile of one upgrade under very uneven traffic showed these uninterrupted pieces of work on a shard.

| Work | ms | Change |
|---|---|---|
| The control primary receives or sends all reports, grants a permit, starts a session | 9 to 60 | Belongs to the control plane |
| The released shard frees its slots | 15 | They are kept until exit. |
| `check_caught_up` reads every replica | 12 | It reads the active ones. |
| The check for replicas that await freshness, every 3 s | 4 | The same |
| Peers' frames, and `advance_replica` of many groups in a row, during the rejoin | 3 to 13 | A step takes 2 s instead of 1 s, and begins with the busy groups. |
| `Router::handle_disconnection` visits every route | 3 | None |
| Closing a replica passes through four disk queues, also if they are empty | Many short ones | None |

No budget limits the frames or advances of one iteration, so the limit of 2 ms is not met. The gain of each change alone was not measured.

## On a machine of its own

`48345045` with the prefetch switch below, on a 32-vCPU EPYC guest, three runs. Three cases ran at once on separate cores: `dense-roll`,
`uneven-roll` and then `idle`, which shared one disk, and `wide-capacity` on tmpfs. That raised the steady p99.9 to 9 to 39 ms.
**No earlier release ran beside them,** so the table compares with the targets only. An upgrade has nine samples, one for each node and run.

| Median (range) | 1,200 replicas | 10,000 replicas | Target |
|---|---|---|---|
| Upgrade: longest stall, ms | 20 (12.5 to **44**) | **118** (33 to 295) | 25; 50 |
| Its p99.9, ms | 16 (11 to 26) | 56 (18 to 85) | |
| Its longest append on the server, bucket in ms | 16 to 33 | 33 to 131 | |
| Its duration, s | 2.8 to 3.5 | 11 to 14 | 20 |
| Its errors and retries | 0 | 0 | 0 |
| Stop and start: longest stall, ms | 104 (102 to 104) | 103 (103 to **244**) | 200 |
| Crash: longest stall of any partition through librdkafka 2.0.2, ms | 121 (119 to 122) | 283 (260 to 340) | 400 |
| Longest iteration of any event, bucket in ms | **33 to 131** | **66 to 262** | 2 |
| Segment writes a second on a node | 5 to 11 | 14 to 27 | |
| Idle, % of a core | 1.4 (1.1 to 1.5), with 1,000 | 1.3 (1.2 to 1.4) | 2 |
| Idle, resident KiB for each replica on the largest node | | **21.9** (21.6 to 21.9) | 20 |

The longest iteration includes those of a new process before it has clients. With 1,200 replicas it exceeds every append on the
server in most events, so it is probably the boot; I did not trace it. Resident memory includes the executable's pages. Anonymous
memory was 18.2 to 19.4 KiB for each replica on the loaded machine.

| `wide-capacity`, six runs each | Appends/s on 1,200 partitions | Over the rate on 24 |
|---|---|---|
| As released | 149,000 (145,000 to 163,000) | **0.21** (0.195 to 0.211); the target is 0.4 |
| With a prefetch of the replica and its partition before each advance (`0889d01f`) | 153,000 (143,000 to 166,000) | 0.21 (0.198 to 0.238) |

The prefetch gains nothing beyond the noise, and is removed. It does not reach the log's entries, the producer table or the tail
blocks, which are allocations of their own.

## With the iteration budget, beside 1.5.0

`2cdd709b` has the changes of [iteration-budget.md](../design/iteration-budget.md). It ran on a 32-vCPU EPYC guest of its own, three times. Three cases ran at once
on separate cores: `dense-roll` of 1.6.0 on the disk, `dense-roll` of 1.5.0 on tmpfs, which favours it, and `wide-capacity` on tmpfs. The rolls warmed up for 30 s,
not 60. The host withheld 559, 4 and 90 s of CPU time in the three runs of about 150 s, and that decides more than the build does.

| 10,000 replicas; each cell is one run | Release | Host wait 559 s | 4 s | 90 s | Target |
|---|---|---|---|---|---|
| Longest stall of each upgrade, ms | 1.5.0 | 590, 487, 483 | No report | 201, 98, 260 | 50 |
| | 1.6.0 | No report | 19, 17, 23 | **186**, 22, 30 | |
| Longest append on the server in each upgrade, bucket in ms | 1.5.0 | 131, 66, 131 | 33, 66, 66 | 66, 66, 66 | |
| | 1.6.0 | 33, 131, 131 | 16, 33, 33 | 131, 16, 33 | |
| Duration of an upgrade, s | 1.5.0 | 9.0 to 10.1 | No report | 7.5 to 9.3 | 20 |
| | 1.6.0 | No report | 11.1 to 12.7 | 12.0 to 14.3 | |
| Stop and start: stall, ms | 1.5.0 | 336 | No report | 111 | 200 |
| | 1.6.0 | No report | 103 | 21 | |
| Crash: stall, ms | 1.5.0 | 1,008 | No report | 532 | 250; 400 for librdkafka 2.0.2 |
| | 1.6.0 | No report | **397** | **344** | |
| Longest iteration of an event, bucket in ms | 1.6.0 | **33 to 66** | **16 to 33** | **33** | 2 |

The first run of 1.6.0 exceeded my limit of 150 s. The second of 1.5.0 ended in an error of the suite, since fixed, when a topic had no delivery in a period.
`48345045` above had upgrade stalls of 33 to 295 ms, but on another guest, so the budget's own gain is likely and not proven. By the same comparison
**a crash stalls longer than before** (260 to 340 ms). [A later trace](../design/iteration-budget.md#did-the-budget-lengthen-the-stalls) on simulated clocks did not find the cause.

| 1,200 replicas, one run; ms | 1.5.0 on tmpfs | 1.6.0 on the disk | Target |
|---|---|---|---|
| Longest stall of each upgrade | 12.9, 11.3, 9.7 | 8.6, 10.8, 8.5 | 25 |
| Stop and start; crash | 22; 123 | 10; 115 | 200; 250 |
| Longest iteration, bucket | | **16 to 33** | 2 |

| `wide-capacity`: appends/s on 1,200 partitions (over the rate on 24) | Host wait 559 s | 4 s | 90 s |
|---|---|---|---|
| 1.5.0 | 29,500 (0.06) | 130,500 (0.22) | 39,900 (0.08) |
| 1.6.0 | 99,600 (**0.24**) | 212,600 (**0.397**) | 138,500 (**0.28**) |
| 1.6.0 under `PR_SET_THP_DISABLE` | 126,100 (0.33) | 150,500 (0.29) | 138,400 (0.29) |

Huge pages gained 41% in the undisturbed run, and nothing or less in the others, so their gain is not established. The target of 0.4 is missed. An entry still
holds about five records, and touches a replica of 3.4 KB and a partition of 4.7 KB on three nodes. Nothing was removed from that path.

An idle node with 10,000 replicas took 1.7% of a core and **20.9 KiB** for each replica, in one run. Lazy disk queues and tail blocks, and a smaller WAL index, saved
1 KiB together. Of the rest, 8.1 KB are the two objects above, 1.5 KB the executable's pages, 1.4 KB free heap and 1.1 KB the store's slot. The search for ranges
to collapse took 0.25% of a core, and has since become ten times rarer.

### 100,000 partitions on 30 nodes

One run, with a host wait of 108 s in 130 s: creation took 40 s, and a roll of ten nodes at a time 56 s, with a p99 of 156 ms and a longest stall of **2,720 ms**.
[The earlier run](../design/control-plane-cost.md) had 152 and 1,163 ms, so nothing was gained, and the stall may be worse. Up to 26 of the 32 cores were busy over 5 s,
a node's boot took 8 s, and the roll made 600,000 view changes of replicas. It was not profiled. Thirty dense nodes on one guest cannot
separate the design's share from the lack of cores.
