# The cost of a single record

## Problem

`single` reached 105,000 appends/s at p99 <= 10 ms, or 14% of the socket roofline. The target is 45%, and 1.5.0 had recorded 18% on another day.

## Method

Commit `73d4ea85` selects each variant with an environment variable, and its `bench/variants.py` ran them beside 1.5.0 on an otherwise idle guest with 32 EPYC cores.
The load is that of `single`: three nodes of two cores, 24 partitions, 1,008 connections, Zipf keys and a verified history. **Each figure is from 2 s after 1 s of warm-up, and each variant ran twice;**
the time limit cut the third round. A cell gives both runs. Two runs of one variant differ by up to 35%, so smaller differences are not established.
The roofline was 7.8 us for a receive and a send, so 45% is 346,000 appends/s.

## Did it regress?

| | 130,000/s: p50; p99, ms | 190,000/s: p50; p99, ms | Closed loop, thousands/s |
|---|---|---|---|
| 1.5.0 | 3.3, 3.6; 6.7, 6.9 | 6.5, 8.2; 13, 16 | 203, 230 |
| `4104775b` | 3.5, 3.7; 8.5, 11 | 9.7, 7.0; 21, 16 | 178, 226 |

CPU for each append is equal (41 to 42 us, and 29 us), and so is the capacity within its spread. The p99 at 130,000/s is worse in both pairs, by too little to explain
105,000 against 149,000/s. One stall of the host decides a step of that bisection.

## The budget of one append

One profile of the first node at 190,000 appends/s. It led 69,100 of them and replicated all, on 1.88 cores, which is 27 us for each append that it led.

| Term | % | us | Count |
|---|---|---|---|
| Kernel: send | 39.6 | 10.8 | 2.1 TCP segments for each append, in all directions |
| Kernel: receive | 10.7 | 2.9 | |
| Kernel: epoll, sleeping, io_uring and the rest | 7.5 | 2.0 | 11 appends for each iteration, and 370 for each WAL write |
| `partition`, on three replicas; half of it the producer rows | 7.9 | 2.1 | |
| `kafka` | 7.0 | 1.9 | |
| Segment and checkpoint threads | 7.3 | 2.0 | |
| `io`, `node` and `replica` | 8.2 | 2.2 | |
| `storage`, `format` and `vsr` | 4.9 | 1.3 | 13 appends for each entry |
| Allocator | 3.9 | 1.1 | |
| Copies in user space | 1.8 | 0.5 | |

I expected the entries and the hops between threads to dominate, and they do not. No function of vrlog has more than 3.7%, and the two largest stall on cache misses.

## Latency is the WAL's rounds

The profile's counters showed only 514 WAL writes a second, so a round took 1.9 ms on a disk that needs 0.26. The shard notices a completion, a Prepare or a PrepareOk only between iterations,
and an iteration read 32 clients and sent every ready response. An append waits for six such iterations.

By arithmetic the mean write then had about 70 KB, above the 32 KiB of a [copied write](one-flush.md). Each append therefore also waited for the end block, as in 1.5.0.

## Each change

| Variant | 190,000/s: p50, ms | Median p99 of its 100 ms intervals, ms | Closed loop, thousands/s | Kept |
|---|---|---|---|---|
| None | 9.7, 7.0 | 18.7, 12.5 | 178, 226 | |
| A: a cache of small allocations, prefetching the connection, and shared queries | 9.3, 10.9 | 17.9, 21.2 | 235, 174 | Only the [queries](tail-reads.md) |
| **A with slices of 8 reads and 8 sends** | **6.2, 7.2** | **13.8, 15.1** | **243, 220** | Yes |
| A with pacing from a load of 0.5 | 7.4, 9.9 | 14.0, 19.7 | 214, 215 | No |
| B: A with both | 6.1, 4.9 | 13.7, 11.6 | 238, 255 | |
| B with slices of 16 | 5.4 | 12.3 | 252 | |
| B with pacing of up to 2 ms | 6.5, 7.1 | 14.7, 16.0 | 217, 229 | No |
| B with a scheduler time slice of 300 us | 6.0, 6.3 | 13.1, 13.8 | 244, 252 | No: within the spread |
| B with huge pages for the heap | 5.7 | 12.3 | 247 | No |

The rows "None" and "B", and the two with one run, shared their rounds; so did all the others.

- **Slices** raised the WAL's rounds from 514 to 938 a second, and lowered the TCP segments by 9%. The kept slice grows with the loop's other work, so that background jobs cannot starve clients.
- **Earlier pacing** costs latency where the target is decided. At 130,000/s, B had a p50 of 4.5 and 3.6 ms and a p99 of 12.5 and 10 ms, against 3.5 and 3.7, and 8.5 and 11.
- **The allocation cache** left the allocator at 4.0% of the profile. Its cost is in blocks above 1 KiB, such as entries. Prefetching moved `dispatch_produce` from 2.4% to 1.9%.
- **Copies of up to 128 KiB**, the size of the copy area, followed from this run, are timed below, and were reverted. A node that wrote 32 to 128 KiB a round wrote its WAL twice.

Reading with `MSG_PEEK` would avoid the bare ACK that `recv` sends after two unanswered requests, which was 3 to 5% of profiles on a loaded machine. It needs a second system call for every read, and was not built.

## The kept code

Commit `ef7d4f69` has a switch for each kept change. Three alternating runs of 2 s on another guest, whose roofline was 6.1 us:

| | 130,000/s: p50, ms | p99, ms | 190,000/s: p50, ms | p99, ms | Closed loop, thousands/s |
|---|---|---|---|---|---|
| All off | 3.4, 4.5, 4.2 | 10.4, 10.8, 9.5 | 6.3, 9.0, 8.7 | 13.6, 18.4, 16.6 | 255, 209, 225 |
| Slices | 4.0, 4.4, 4.3 | 10.9, 10.4, 10.4 | 5.8, 7.8, 8.2 | 14.7, 15.4, 16.6 | Not run |
| And copies of 128 KiB | 3.9, 5.0, 3.6 | 8.8, 13.4, 9.7 | 5.8, 8.2, 7.2 | 12.7, 19.5, 16.6 | 273, 226, 242 |

**The rate at p99 <= 10 ms did not move: it is about 130,000/s, or 13% of that roofline.** The closed loop gained 7 to 8% in each round, the p50 at 190,000/s fell by 8 to 18%, and CPU at 130,000/s by 4 to 6%.
That is less than the fixed slices gained above. One profile had 581 WAL rounds a second, so the growth of the slice probably gives most of it back.

**My guess about the end block was not confirmed.** The larger copies have no gain beyond the spread, and encoding them takes 1.9% of the profile.
Their commit `3f07bc05` was therefore reverted before 1.6.0, and `max_copied_write_size` is 32 KiB again.

## Why not 45%

346,000 appends/s leave 17.3 us for each. **The socket calls alone take 13.7 us**, 1.8 times the roofline's 7.8, and all kernel work takes 15.7. With no user code at all and no idle time,
the nodes would reach 50% of the roofline. With the busiest node at 36% of the skewed load, that is 46%, and a p99 of 10 ms needs idle time.

The roofline's server answers 168 warm connections of one busy client. Here a send runs the receiver's TCP code for one of 1,008 sockets, and wakes one of 17 generator threads.
A profile of `ef7d4f69` gives 4.2 us for waking the receiver, 3.9 for its TCP code, 3.5 for the send itself and 2.1 for the receive. The first two, 29% of the node's CPU, run on the other machine in a real deployment.
Each connection carries a request every 5 ms, so within 10 ms few requests can share a call. The same nodes take 750,000 appends/s when five requests [arrive together](client-scheduling.md).

A node that leads 190,000 single records a second needs 5.1 cores at this cost, of which 2.6 are socket calls that frontends can share. That was not run.
