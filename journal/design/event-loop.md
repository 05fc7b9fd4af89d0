# epoll instead of Asio

## Problem

A node has thousands of mostly idle client connections and one small record in each request. The loop
must cost little per request, and no memory per idle connection.

## Options

`io_benchmark --benchmark_filter=echo` echoes 200-byte messages. Client and server were pinned to one
core of a machine under other load; the figures are medians of 7 interleaved runs.

| Server | System calls per request, 1 connection | CPU per request, 1 connection | 1,000 connections | Idle buffer |
|---|---|---|---|---|
| Asio, `async_read_some` | 3 | 9.7 us | 9.8 us | one per connection |
| Asio, `async_wait` and a shared buffer | 4 (adds `epoll_ctl`) | 11.7 us | 13.1 us | none |
| Edge-triggered epoll, shared buffers | 3 | 9.4 us | 10.8 us | none |

I expected Asio to be clearly slower, and it is not: with a buffer per connection it is as fast, and 9%
faster at 1,000 connections. (That server replies right after each read, which a server that waits for a
commit cannot do.) It is 21 to 24% slower only in the form that holds no buffer.

In a profile of the epoll case, client included, 94% of the samples are inside system calls, and 66% are
in `tcp_sendmsg`, which on loopback includes the receiver's TCP processing. Submitting socket operations
through io_uring would save the system-call entry but none of that, so I did not build it. An echo server
(`637a7ba`) later confirmed this. In medians of 5 interleaved runs it took 9.4 us against 9.9 for epoll
with 1 connection, and 9.5 against 9.5 with 1,000. The remaining gain is in carrying more requests per
`recv` and `send`.

## Decision

epoll directly. It has the memory of the second option at about the cost of the first, and the loop
controls the order of work: peers are read before clients, and Prepares are sent before the local WAL
write starts. I did not measure that order separately.

## Tried without gain

The machine's default congestion control is BBR. Forcing Reno changed nothing beyond the noise of a
loaded machine: p99 10.6 ms (8.5 to 20) against 11.0 ms (4.5 to 35) at 7,500 appends/s, and equal CPU.
