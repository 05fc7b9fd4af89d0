# Replacing a node's process under its clients

## Problem

Stock clients back off for 100 ms or more after any error, and a roll may stall them for 25 ms.

## Method

Three nodes on loopback, 24 partitions, 22,500 appends/s from three idempotent librdkafka 2.0.2
producers and one consumer, each node disrupted in turn. The machine had a load average of about 100 on
32 cores, so the data was on tmpfs and the processes had raised priority. The last column is the noise
floor. These runs cannot confirm the absolute limits; `make bench` has the cases for a quiet machine.

## Three designs

| Design | Disconnections | Retried records | Longest stall | Consumer | Longest stall between events |
|---|---|---|---|---|---|
| Restart, with NOT_LEADER and leader hints (before `b2f6668`) | 24 | 4,482 | 373 ms | 524 ms | 126 ms |
| Pass the listeners, forward, close each idle connection (`b4824a8`; normal priority) | 12 | 773 | 328 ms | 211 ms | 303 ms |
| Pass the client sockets too (6 upgrades) | 0 | 0 | 37 ms | 29 ms | 54 ms |

librdkafka 2.0.2 predates leader hints, so the first row shows the error alone. In the second design, a
request can always be on the wire when an idle connection closes. Only the third causes no error, and it
caused none at a load average of 300 either. Its p99 was 1.12 times the steady one, and the command took
0.15 to 0.22 s (0.33 to 0.41 s on the disk). Primaries return about 0.6 s later.

## What went wrong first

The third design first stalled for 70 to 110 ms, about as long as the successor took to boot.

1. I blamed routes that still named the local node, and fixed them. The stall remained.
2. Delaying the successor's boot by 700 ms did not lengthen the stall, so the boot was not the cause. A
   profile showed each shard of the predecessor spending about 40 ms of CPU on freeing its entry cache.
   It now keeps the cache until it exits.
3. That fix kept the logs in a `std::vector`, which copied them as it grew: 21 to 33 ms. A list does not.

## SIGTERM

With no successor, the node first answered NOT_LEADER for 200 ms and then exited: stalls of 340 to
401 ms, and 510 ms for the consumer. librdkafka's source explains it. That error starts the timer for a
fast metadata refresh, whereas a closed connection refreshes at once. The node now forwards for those
200 ms and then closes connections between requests. It sends the error only for Produce version 10 and
later, which carries the hint. Stalls were then 111 to 143 ms, and 7 ms at 3,000 appends/s, where no
request raced with the close.

## Crashes, in the same set-up

| Event | Last new view | Longest client stall |
|---|---|---|
| SIGKILL | 17 to 23 ms | 137 to 180 ms |
| SIGSTOP for 2 s | 505 to 524 ms | The whole pause: librdkafka keeps waiting on the silent connection. |

## Variation between runs

Every run of the case `roll` on release 1.2.1 on the ordinary guest of `docs/performance.md`,
in order. Steal is the CPU time that the host withheld
from the whole guest. A compiler ran on one core during the third set. No run had a client error in the sets that
printed the count (all but the third).

| Set | Steal, cores | Security | Steady p99, ms | p99.9, ms | Longest stall, ms |
|---|---|---|---|---|---|
| 3 runs on 32 CPUs | 1.0 | None | 6.8 to 9.3 | 11 to 21 | 16 to 31 |
| | 1.0 | TLS, SASL, systemd | 32 to 57 | 54 to 120 | 87 to 207 |
| 2 runs on 12 CPUs | 0.2 | None | 3.0 to 4.7 | 13 to 17 | 17 to 27 |
| | 0.2 | TLS, SASL | 8.0 to 10.6 | 23 to 25 | 35 to 43 |
| 4 runs under `top` | 0.1 to 2.7 | None; TLS and SASL | 5.8; 9.2 to 17 | Not printed | Not printed |
| 3 runs on 12 CPUs | 0.04 | None | 2.1 to 3.4 | 11 to 32 | 15 to 38 |
| | 0.04 | TLS, SASL, systemd | 3.1 to 11.4 | 12 to 26 | 25 to 37 |

The second row looked like a regression, but commit `cf1dabb` was about as slow when it alternated with the second
set (steady p99 4.1 to 12 ms, p99.9 18 to 26 ms). An hour earlier that commit had reached a p99.9 of 6.5 and 7.1 ms
in its best two plain runs, and I did not alternate the two builds without TLS. Each shard thread is about 75% busy
at this load, which leaves little room when the host is slow.

A guest with CPU priority then met every target without TLS (p99.9 5.6 to 7.2 ms), so those misses came from the
machine. `concurrent-roll` had a p99.9 of 8.0 ms there, against 15.5 ms. With TLS, SASL and systemd, however, its
steady p99 was still 5 to 14 ms. I suspected TLS, but on a second such guest, without systemd, TLS raised the steady
p99 only from 1.7 to 2.1 ms through librdkafka, and left it at 1.5 ms with the native driver. The next suspect, not
tested, is the cost of the unit's system call filters on a busy shard thread.

systemd was a user instance of release 252, run by root, with the sandbox of the packaged unit.

## Other choices

- The preflight runs in the process that becomes the successor, so the checked binary is the one that boots.
- The predecessor stays until the successor has caught up. Returning to the old binary is then one more
  takeover, which clients do not see if the successor failed before it took their sockets.
- The upgrade socket is abstract. A socket file would change the data directory, hinder copying it, and
  limit its path to 108 bytes.
