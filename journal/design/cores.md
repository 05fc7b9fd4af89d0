# Cores and the cost of single records

## Problem

A node used two threads on any machine, and assigned connections to them by the fitted counts 64, 320 and 384. The targets
are 65% of the socket roofline at p99 <= 10 ms, and at most 2% more cost than 1.2.4 at 7,500 appends/s. **Neither is met.**

The figures are single runs of 2 to 8 s on ten cores of a Xeon guest that also ran builds, and other benchmarks on the same disk.
With 24 partitions the generator had only four cores. Two runs of one binary differed by up to 2.6 times in p99 near saturation.
[Later runs](#on-an-idle-machine) had the guest to themselves.

## Rooflines

A receive and a send take 5.2 us, so six cores allow 1,160,000 requests/s and two allow 388,000. An echo server with 168
connections at 80,000 requests/s found no cheaper interface:

| Server | Send, us | Wait and receive, us |
|---|---|---|
| epoll, `recv` and `send` | 4.6 | 1.5 |
| Sends batched through io_uring | 4.5 | 1.5 |
| The same with multishot receives | 4.9 | 1.6 |
| `recv` on every socket, without epoll | 4.9 | 2.2 |
| epoll with Reno instead of BBR | 5.1 | 1.7 |

At 500,000 appends/s an append took 10.9 us on all nodes. The event loops spent 32% of it in the kernel and 53% in
user space, where no function had more than 4%. Writing segments took 13%.

## Frontends or shards that own their connections

| Two cores a node | One shard and a frontend | Two shards |
|---|---|---|
| CPU for each append at 7,500/s, us | 168 to 173 | 260 |
| p50; p99 at 300,000/s, ms | 7.4; 21 | 7.3; 20 |
| Resident memory at that rate, MiB | 75 | 118 |
| One partition at 190,000/s: p50; p99, ms | 6.6; 14 | 5.2; 12 |

Frontends were chosen. A second WAL costs half as much CPU again at the fleet's rate and gains little at high ones, and a stock
producer's connection carries the partitions of every shard. `shard_count` with `frontend_count = 0` still selects the other design.

Utilization alone cannot balance two loops: a shard is 96% busy at both 200,000 and 300,000 appends/s, because it batches more.
The load therefore includes the time that ready clients wait. Without smoothing, 205 to 310 of 1,008 connections moved each
second, and with it 105 to 203. Frontends beyond the first are created on demand, because each has threads and a copy of the leaders.

## Each change

| Change | Its own effect |
|---|---|
| `vzeroupper` after ISA-L's CRC-32C (`70fca74`) | 508 bytes and one SSE instruction: 272 ns before, 39 after. |
| Pacing admission, 24 partitions at 300,000/s | 48,000 entries/s became 21,000, and p50; p99 went from 8.8; 28 to 7.4; 21 ms. |
| Pacing admission, one partition at 200,000/s | **Worse:** p50 went from 4.5 to 6.4 ms. `c6bcfeb` stops it for a single group. |
| One row update for a producer's consecutive batches (`e0ef17d`) | Not measured alone. The updates were 6.6% of the profile. |
| Ring queues, deferred calls without allocation, unencoded results, cached peer checks | Not measured alone. |
| Deferring compression while every core has waiting clients (`24ff1ed`) | Not measured. |

Short time slices for the loops, and 64 reads an iteration, stayed within the noise. Typed batches for each group, and one buffer
for the entry, Prepare and the tail, were not built: all copies in user space together were 4% of the profile.

## Against 1.2.4

At 7,500/s two clusters ran at the same time, with one core a node, so that both saw the same disk and host.

| | CPU for each append | p50 | p99 | Resident memory |
|---|---|---|---|---|
| Before these changes, one pair | +6.8% | +3% | +6% | +5 MiB |
| `a07cd63`, two pairs | +4.7 to 4.9% | +0 to 1.5% | +1 to 5% | +7 MiB |

The shard accounts for 2.7 of those points, and the segment thread, which now compresses, for about 1.5.

At high rates there is **no gain over 1.2.4, and one partition is slower**. With keyed records, the segment thread of `a07cd63` took
30 to 41% of a core, against 5 to 8%. That build preceded its rebase, and still compressed payloads that shrink by less than a fifth.
The last column stops that, which leaves 17 to 24%, and adds `c6bcfeb` but not `24ff1ed`.

| p50; p99, ms | 1.2.4 | `a07cd63`, median of three | Last build |
|---|---|---|---|
| 24 partitions, 260,000/s | 3.7; 13 and 4.4; 11 | 4.6; 13 | 3.1; 10 |
| 320,000/s | 5.6; 15 and 6.0; 14 | 8.3; 20 | 6.8; 16 |
| 380,000/s | 7.2; 19 and 7.4; 19 | 11; 40 | 8.6; 22 |
| One partition, 160,000/s | 1.6; 6.0 | 4.5; 13 | 2.4; 6.4 |
| 200,000/s | 4.2; 9.0 | 9.3; 20 | 5.9; 13 |

In the last row the consumer's p99 was 35 ms, against 10. Without pacing, the last build took 1 to 4% more CPU on 24 partitions,
and its p99 was 13, 17 and 24 ms. It also reaped WAL writes without a second `epoll_wait`. That gained nothing (+5.7% CPU and
+2.7% p50 against 1.2.4 in one pair), and was dropped.

## On an idle machine

The builds alternated on 20 cores, in runs of 3 to 6 s. The new one includes `24ff1ed`.

| Median (range) of three | 1.2.4 | New |
|---|---|---|
| 7,500/s: CPU for each append, us | 154 (151 to 154) | **161** (161 to 170) |
| p50, ms | 0.32 (0.30 to 0.32) | 0.33 (0.32 to 0.37) |
| p99, ms | 0.78 (0.73 to 0.79) | 0.75 (0.74 to 2.0) |
| One partition, 200,000/s: CPU for each append, us | 13.0 (13.0 to 13.1) | **13.6** (13.4 to 13.7) |
| p50, ms | 3.1 (3.0 to 3.6) | **3.7** (3.7 to 5.7) |
| p99, ms | 8.8 (8.0 to 10) | **11** (9.7 to 16) |
| Consumer's p99, ms | 26 (24 to 44) | 18 (17 to 29) |
| Segment threads of all nodes, % of a core | 13 (13 to 14) | 30 (29 to 31) |

Three earlier pairs at 200,000/s, on ten reserved cores, had a median p99 of 8.8 ms for 1.2.4 and 6.5 for the new build, and a consumer's p99
of 6.4 and 9.2. Only the CPU and the p50 were worse in all six pairs.

| Appends/s, one sweep | 1.2.4 | New |
|---|---|---|
| `one-partition`, p99 <= 10 ms | 224,000 | 114,000 |
| Closed loop, 1 in flight | 196,000 | 185,000 |
| 5 in flight | 512,000 | 522,000 |
| `four-cores`, p99 <= 10 ms (target 1,000,000) | 299,000 to 359,000 (interrupted) | **405,000** |
| Closed loop, 1 in flight | 300,000 | 437,000 |
| 5 in flight | 478,000 | 564,000 |

One run at 130,000/s with a p99 of 19 ms bounded the new build's `one-partition` bisection. Three repeats of that rate gave
3.94, 4 and 4.8 ms, against 4.22, 2.14 and 9.09 for 1.2.4.

In `four-cores` the generator had eight cores, and the nodes used 7.5 of their twelve at 405,000/s, with a p99 of 3.7 ms. One run at
423,000/s, with a p99 of 47 ms and a late generator, bounded the bisection.

**Segment layout 3 is the added CPU at high rates.** On a second guest, one partition at 160,000/s took 14.9 us for each append with 1.2.4, 15.3
with layout 3 and 14.9 without it. Of all samples at 200,000/s, zstd has about 4%, splitting batches into columns 2.2% and the parity 0.3%.

**At 7,500/s no single cause remains.** Of 5.1% more CPU in one profiled pair, the segment and bulk threads account for 1.5 points. The
rest is in the shard's user space: the packed producer rows for 0.9, witnessing each commit for 0.6, finding replicas and their slots
for 0.4, and many smaller items. Fast bins made no measurable difference on the second guest (233 and 235 us with them, 227 and 236
without). Nothing was changed.

## Allocators

Each was preloaded, so the pools of large buffers stayed in use.

| Closed loop of single records | CPU for each append, us | Resident MiB |
|---|---|---|
| glibc | 7.7 | 88 |
| jemalloc | 7.3 | 111 |
| mimalloc | 7.4 | 101 |

Both save 4 to 5% of the CPU and take 15 to 26% more memory, so glibc stays. Neither was measured without the pools.
