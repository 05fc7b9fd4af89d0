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

Every run of the case `roll` on release 1.2.1 on the ordinary guest of [release-figures.md](../measurements/release-figures.md#restarts),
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
p99 only from 1.7 to 2.1 ms through librdkafka, and left it at 1.5 ms with the native driver. The cause was
[the restart before the load](metadata-after-leader-exit.md#clients-that-start-after-a-restart), not systemd.

systemd was a user instance of release 252, run by root, with the sandbox of the packaged unit.

## Competing for two cores

With TLS, a roll of release 1.2.1 had a p99.9 of 8.5 to 17.4 ms. I merged the time of each slow append with the node logs
and a scheduler trace. The handovers gave 6 to 8.5 ms. The slowest appends, up to 14 ms, came while the successor
connected to its peers: the predecessor's shard still served the clients, was 75% busy, and waited 1 to 5 ms at a time
behind handshake threads and the successor's loops. The predecessor's exit also held a core for 3 ms or more. The
preflight, which I had suspected, rarely showed.

Each value below is one traced roll with TLS, while the host withheld at most 0.22 cores. Waits are the sum of the shards'
waits above 1 ms behind a handshake thread.

| Design | Waits, ms | p99.9, ms |
|---|---|---|
| Default scheduling | 24, 37, 42 | 6.3, 10.9, 9.3 |
| Time slices of 0.3 ms for loops and 0.1 ms for durable writes | 21 | 7.9 |
| And handshakes under `SCHED_BATCH` | 21 | 6.8 |
| And handshakes at nice 5 (`4f240eb`) | 14, 20 | 5.9, 5.5 |
| The same, but a 20 ms slice for handshakes instead of a short one for loops | 12 | 6.7 |
| Only handshakes under `SCHED_IDLE` | At most 2 | 9.2 |
| All clients on the frontend | 46 | 9.5 |

`SCHED_IDLE` would let a saturated node starve its handshakes. For the same reason, a backlog of more than 16 steps goes
to threads of normal priority. A permanently short slice for loops lowered a closed loop from 765,000 to 606,000
appends/s in the only pair of runs on a quiet guest, and raised it on a busy one. The final design (`f5a64b5`) is
therefore the fifth row, with the short slice only for the predecessor during an upgrade.

Three alternating runs on the otherwise idle ordinary guest gave the following. The builds also differ in unrelated
changes, and the ranges overlap, so the gain is likely but not proven.

| Build | p99 over the steady p99 | p99.9, ms | Longest stall, ms |
|---|---|---|---|
| 1.2.1 | 1.86 (1.59 to 1.91) | 7.9 (6.5 to 7.9) | 11.1 (9.1 to 12.5) |
| Exit without destructors (`a247227`) | 2.00 (1.71 to 2.12) | 7.5 (5.9 to 9.6) | 12.7 (9.2 to 16.9) |
| 1.2.2 | 1.76 (1.71 to 1.76) | 6.1 (5.2 to 7.7) | 7.4 (7.2 to 11.4) |

The quicker exit removed most waits behind the predecessor's main thread from the traces, but gains nothing visible here.
1.2.1 met the targets in this set, so its earlier miss depended on the guest too. About 20 further runs during this work
shared the disk with builds or lost up to 4 cores to the host. Their p99.9 was 8 to 160 ms whatever the design.

A handshake takes 8.9 ms of CPU on both sides together, because this machine's OpenSSL configuration prefers P-384. With
X25519 it takes 3.1 ms, but vrlog leaves that choice to the system's policy. Building the certificate chain once, without
its root (`9addfc5`, removed by the next commit), saved only 0.4 ms.

## Other choices

- The preflight runs in the process that becomes the successor, so the checked binary is the one that boots.
- The predecessor stays until the successor has caught up. Returning to the old binary is then one more
  takeover, which clients do not see if the successor failed before it took their sockets.
- The upgrade socket is abstract. A socket file would change the data directory, hinder copying it, and
  limit its path to 108 bytes.

## Stock clients in 1.2.1 and 1.2.2

The p99 ratios of `client-roll` rose from at most 1.6 to above 2 between the figures of the two releases. Three
alternating runs on one guest show no regression: 1.2.1 had medians of 2.09 (kafka-python) and 2.13 (kafkajs), and 1.2.2
had 1.93 and 1.82.

## The rollback to 1.1.0

From release 1.2.2, it had a p99.9 of 22 to 30 ms in three runs, while the roll forward and the rollback to 1.0.0 met the
target. I suspected what the newer release leaves on the disk, such as compact segments, and found no evidence for that:

- In the one run whose timeline was kept, the first node's rollback was normal. The p50 then rose from 1 ms to between 2 and 5 ms,
  between the upgrades too.
- In a profiled run, the rollback and the roll forward took similar work: 4,956 and 5,121 samples of the shards, and 32
  and 29 MB/s of writes on the machine. The host withheld 5 cores then, which could hide a small difference.
- On three separate machines with a steady p99 of 27 to 47 ms, the rollback's p99.9 was 72 and 53 ms. A roll from 1.1.0 to a copy
  of itself had 79 and 59 ms. That noise hides the effect in question.

Much of the steal time seems to be the host's delay in waking a halted virtual CPU. With a `SCHED_IDLE` busy loop on each
measured CPU, it was at most 0.3 cores while builds ran on the others. Three runs under that control, with a development build of 1.2.3:

| Run | Steal, cores | From 1.1.0: p99.9; stall, ms | Back to 1.1.0 |
|---|---|---|---|
| 1 | 0.02 | 16.4; 26.1 | 10.6; 17.9 |
| 2 | 0.16 to 0.30 | 55.3; 63.5 | 23.8; 31.7 |
| 3 | 0.01 | 9.1; 13.2 | 8.3; 12.0 |

A plain `roll` after the first run had 11.5 and 18.7 ms. The rollback can therefore meet the targets, and nothing was changed for it.
Why it missed three times in a row remains unexplained. A later series with the usual method was void, because another
benchmark ran beside it and raised the steady p99 to between 4 and 83 ms.
