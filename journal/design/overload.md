# Throughput in an overload

## Problem

After a second at three times the capacity, release 1.2.1 had cleared its backlog at 73% of the capacity.

## Cause

I first suspected the server, and then an uneven load on the generator's connections; that load is even. The
timeline showed that the rate was low only while the burst was offered, and that the nodes were half idle then.
The generator set a timer for each of 1.9 million arrivals a second, although it could only queue them.

A thread whose last 64 appends all met a long backlog now wakes once a millisecond (`711bb60`). Latency still
counts from the scheduled time. This corrects the measurement; the server did not get faster.

Three alternating runs with the same server and 17 generator threads on 6 CPUs, beside builds:

| Thousands of appends/s | During the burst | In the next second |
|---|---|---|
| A timer for each arrival | 500, 332, 332 | 730, 652, 434 |
| One each millisecond | 640, 506, 600 | 678, 414, 669 |

## What remains

The reference set-up, where the generator has 26 CPUs, now gives a median of 80% (69 to 86) in five runs on two
guests. The earlier range was 70 to 88%, so the change has no proven gain there. The rate during the burst is
also 80% (72 to 89).

Three runs of release 1.2.2 put the burst between two closed loops on one cluster:

| | Closed loop | Burst | Closed loop again |
|---|---|---|---|
| Thousands of appends/s | 641, 586, 634 | 462, 500, 456 | 564, 640, 662 |
| TCP segments for each append | 0.43 | 0.43 to 0.44 | 0.42 to 0.43 |
| Busy cores of the nodes' six | 5.5, 5.4, 5.2 | 5.3, 5.0, 4.8 | 5.4, 5.5, 5.3 |
| Their CPU for each append, us | 8.5, 9.2, 8.2 | 11.4, 9.9, 10.6 | 9.5, 8.5, 8.0 |
| Cores that the host withheld | 0.4, 0.9, 2.0 | 0.4, 2.2, 3.1 | 0.4, 0.3, 1.5 |

That rules out two guesses: requests share socket calls as well as before, and a new cluster does not overstate the
capacity. The nodes are short of CPU, most of all in the first 200 ms, which reach about 60% of the capacity.

We then profiled one run, in which the host withheld less than 0.2 cores. Its burst lost nothing: 659,000 appends/s
against 658,000, with the same profile (41% sends, 38% user code, 5% receives, no page faults). In that run, overload
added no work to the server, so contention on the host is the likely cause of the extra CPU time in the others.
Three more runs of the whole case,
with 0.8 cores withheld, gave 83 to 88% during the burst and 76 to 88% over the backlog.

Later in the backlog, the threads are out of balance. Each connection has the same backlog, and the shard serves
its 64 faster than the frontend its 272. In one run they went from 86% and 68% busy to 69% and 85%. With 104
connections on the shard, the shard became the limit instead, and the backlog took no less time (one run).
Moving live connections between the threads was not built.
