# How a WAL write reaches the kernel

## Problem

A shard may not block on its `O_DIRECT | O_DSYNC` write, and every commit waits for that write.

## Options

`io_benchmark` writes 4 KiB blocks to a prewritten file. Medians of 3 interleaved runs, at a load
average of about 20 on 32 cores:

| | Writer threads | io_uring | Kernel AIO |
|---|---|---|---|
| 1 writer, p50 / p99 | 237 / 1,783 us | 234 / 384 us | 237 / 545 us |
| 6 writers, p50 / p99 | 547 / 1,295 us | 398 / 2,228 us | 342 / 762 us |
| Process CPU per write, 1 writer (without kernel workers) | 95 us | 54 us | 60 us |
| From SIGKILL until a peer sees the socket close | 3.8 ms | 5.3 ms | 88 ms |

On a three-node cluster (`make bench`, load average 80 to 180), median and range:

| | Writer threads | io_uring |
|---|---|---|
| p50 at 7,500 appends/s | 1.73 ms (1.01 to 2.08) | 1.36 ms (0.96 to 2.46) |
| p99 | 11.0 ms (4.5 to 35) | 13.3 ms (8.2 to 81) |
| CPU per append | 289 us (273 to 338) | 262 us (231 to 331) |

## Decision

Kernel AIO was my first choice, because it is fast and needs no io_uring. It is removed (`dcab2a7`): its
88 ms before peers notice a crash alone exceed the 50 ms allowed for a new view.

io_uring saves about 40 us of CPU per write; its effect on cluster latency was within the noise. Both
remaining methods stay, and a loop uses threads whenever io_uring is refused.

io_uring needs one guard that threads do not. A process cannot finish exiting while a thread is inside
`pwrite`, but nothing keeps its directory lock until a submitted io_uring write completes. On a stalled
disk, that write could land after the next boot has erased the in-flight window. I reasoned this and did
not reproduce it. The writer therefore locks the WAL's open file description, which a pending write keeps
alive, and the next process waits for that lock before it writes.
