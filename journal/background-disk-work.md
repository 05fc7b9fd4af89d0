# Replay and deletion beside appends

A replay should leave the append p99 within twice its undisturbed value, and deletion should not show in it.
The figures are from the reference
set-up on an otherwise idle machine, at 7,500 appends/s. Beside builds, the undisturbed p99 alone was 7 to
21 ms, and three series of experiments there were worthless.

## Deletion

The file system is mounted with `discard`, and WAL writes wait behind the discards. Unlinking 3 GB at once
stalled appends for 133 ms, so an unlinked file is truncated in steps. One run each, deleting 1.5 GB:

| Step of each node | Rate | p99, against 1.2 ms undisturbed | Longest stall |
|---|---|---|---|
| 2 MiB every 10 ms | 200 MB/s | 9.5 ms | 44 ms |
| 256 KiB every 2 ms | 130 MB/s | 16.6 ms | 52 ms |
| 512 KiB every 10 ms | 50 MB/s | 2.0 ms | 48 ms |
| 1 MiB every 20 ms (chosen) | 50 MB/s | 2.1 ms | 21 ms |

The guess that smaller steps suffice was wrong: only a lower rate helped. A fleet node deletes about
1 MB/s. The step grows with the backlog, so a faster node keeps up and pays in latency. In three runs of
release 1.2.1, deletion still raised the p99 by 1.5 to 1.6 times.

## Replay

A consumer that averages 220 MB/s fetches 8 MiB from each node at full speed, and then pauses. Prototypes
against each effect of that burst, two runs each, with an undisturbed p99 of 1.5 and 1.6 ms:

| Prototype | p99, ms | Unthrottled read of 1 GB, s |
|---|---|---|
| None | 6.8, 6.5 | 0.55, 0.59 |
| A: read threads in `SCHED_IDLE` | 5.8, 4.7 | 0.57, 0.56 |
| B: one device read at a time | 5.3, 4.3 | 0.85, 0.86 |
| C: at most 256 KiB sent in one event-loop iteration | 6.1, 5.5 | 0.61, 0.59 |
| B and C | 4.8, 4.8 | 0.99, 0.80 |
| A and C | 6.3, 4.2 | 0.67, 0.55 |
| A, B and C | 3.5, 4.2 | 1.01, 0.89 |

None was kept. No combination meets the target, B costs a third of the read bandwidth, and A can starve
consumers on a busy node. The burst also raises the generator's own lateness from 0.2 to about 1 ms at p99.

Shrinking the burst itself works better than all three. In three alternating runs of release 1.2.1, the p99 was
6.8 to 8.3 ms by default, and 2.7 to 3.0 ms with `max_fetch_size = "1MiB"`. That is not the default, because its
cost was not measured: it limits a consumer to 1 MiB for each round trip to a node, which a distant consumer or
one at peak load may not tolerate. Measuring that, or reducing only the responses that read files, is the next step.

The first `read-bandwidth` figures were too low, because the reader started before the primaries had
returned after the restart. Forwarding raised the nodes' CPU from 1.4 to 1.7-2.1 s/GB. Without it, the
case reaches 66% to 74% of fio's rate, still below the 75% target. Direct reads were not tried.
