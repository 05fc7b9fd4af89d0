# Cores and the cost of single records

## Problem

A node used two threads on any machine, and assigned connections to them by the fitted counts 64, 320 and 384. The targets
are 65% of the socket roofline at p99 <= 10 ms, and at most 2% more cost than 1.2.4 at 7,500 appends/s. **Neither is met.**

The figures are single runs of 2 to 8 s on ten cores of a Xeon guest that also ran builds, and other benchmarks on the same disk.
With 24 partitions the generator had only four cores. Two runs of one binary differed by up to 2.6 times in p99 near saturation.
Nodes with four cores were not measured.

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

## Allocators

Each was preloaded, so the pools of large buffers stayed in use.

| Closed loop of single records | CPU for each append, us | Resident MiB |
|---|---|---|
| glibc | 7.7 | 88 |
| jemalloc | 7.3 | 111 |
| mimalloc | 7.4 | 101 |

Both save 4 to 5% of the CPU and take 15 to 26% more memory, so glibc stays. Neither was measured without the pools.
