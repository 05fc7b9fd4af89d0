# Fetch, and the memory of client connections

## Problem

One Fetch names many partitions, on any shard or node. A partition without a primary must not delay the others, and
no number of consumers may exhaust memory, whether they wait, replay or stop reading.

## Options for Fetch

These were compared by reasoning; only the last was built.

1. **One waiting read for each partition.** Every read can return a full batch at once, so memory is unbounded, or each
   idle consumer must reserve a whole response.
2. **Split the response size evenly.** One busy partition among a thousand gets a thousandth.
3. **Ask for offsets first** (chosen). That takes no memory. Partitions with records are then read against a reservation,
   and the others register a wait. It costs one more hop before a read, and none for a record that ends a wait.

Waits are not cancelled: the connection's next Fetch replaces them.

## Measurements

`make bench`, cases `connections` and `stalled`, two shards a node, one run each at load averages of 50 to 130 on 32 vCPUs.
The file limit was 20,000 and could not be raised, so the 40,000 connections went to three nodes.

| | First version | With `TCP_NOTSENT_LOWAT` of 256 KiB |
|---|---|---|
| Resident memory of an idle connection | 1.04 KiB | 1.04 KiB |
| All reconnect, and get ApiVersions and Metadata | 1.8 s | 1.7 s |
| 1,000 stalled consumers: growth of the node | 336 MiB | 353 MiB |
| The same: TCP memory of the machine (`/proc/net/sockstat`) | 4.0 GiB | 0.41 GiB |
| The same: longest Fetch of a consumer that reads | 4.0 s | 4.5 s |

The wrong assumption was that bounding the process bounds a stalled consumer. Each socket's send buffer grew to 4 MiB, from
the memory that replication connections use too. The effect of the option on replay throughput was not measured.

Input had a similar gap: a connection is paused only after a read, and a read was 256 KiB. It is now 16 KiB while the
input budget is exhausted.

## A reader beside stalled consumers

The reader's longest Fetch was 0.21 s at `363f846` and 4.5 s in releases 1.2.1 and 1.2.2. That looked like a regression in
reads or sends, but the defect had always been there. The case's only reader was the node's first connection, so a shard
served it, while most stalled consumers filled the frontend's separate budget. `f40d8c9` gave the shard more of them.
The case now has a reader on each loop.

| Longest Fetch, one run each | `7ec8a7b` | `f40d8c9`, the next commit |
|---|---|---|
| Reader on the shard | 0.32 s | 4.4 s |
| Readers on the shard and the frontend | 4.4 s | 4.0 s |

Above half of the budget, responses shrank to 128 KiB, but a connection could still queue 256 KiB and one more response.
About 200 stalled connections therefore took the other half.

| Design | Result |
|---|---|
| Above half, dispatch a connection's next request only when `poll` reports room in its socket (`5460b7c`) | Chosen. The socket accepts the whole reduced response, so the node holds none of it. |
| While a Fetch waits for the budget, close clients that received nothing for 250 ms (`5460b7c`) | Chosen for batches that exceed the socket's room. Progress is read with `SIOCOUTQ`, because the node's own queue shrinks only in steps, which would make a slow link look stalled. |
| The same, but only once that Fetch has waited 200 ms (`4514d08`) | Chosen. Review found that healthy disk reads can fill the budget briefly, which would close consumers that prefetch. |
| Start each connection with small responses | Not built. It does not help when consumers stall after they have read. |
| Drop unsent records and read them again when the socket has room | Not built. It alone would close nobody, but a half-sent response would have to survive retention and a takeover. |

| Two readers, one run each on a busy machine | Growth of the node, MiB | Longest Fetch, s |
|---|---|---|
| Before | 318 | 2.8 |
| `5460b7c`, three runs | 200, 192, 182 | 1.2, 0.74, 0.78 |
| The same with `output_buffer_size` of 64 MiB | 156 | 1.0 |
| `4514d08`, with idle-priority loops that kept the CPUs from halting | 169 | 0.35 |

In the two runs that recorded their times, the longest Fetches were the first two. They queue behind the reads that the
1,000 consumers get before their sockets are full. The case has batches of 11 kB, so only a simulated test covers the
eviction: eight consumers of 1 MB batches with a budget of 4 MiB delay a reader by less than 0.6 s.

Below half of the budget, the change adds no system call to a Fetch. Three alternating runs, with those idle loops and builds on
other cores, show no cost beyond their spread:

| | Without `5460b7c` | With it |
|---|---|---|
| `read-bandwidth`, MB/s | 1,607 (1,602 to 1,732) | 1,709 (1,548 to 1,792) |
| `latency`: consumer p99 above append p99, ms | 0.26 (0.14 to 0.96) | 0.22 (0.16 to 0.58) |
| CPU for each append, us | 247 (240 to 259) | 259 (257 to 260) |
