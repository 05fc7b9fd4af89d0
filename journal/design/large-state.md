# Many producers and groups without stalls

## Problem

Release 1.2.4 sorted and encoded every producer of a partition on the event loop, for each checkpoint, digest and
transfer, and all digests of a shard started in one tick. A coordinator did the same with its groups, and also visited
all of them at each tick and change of primary.

**Roofline.** 40,000 producers with five batches are 5.68 MB at format 3, whose bytes are frozen. Even at 1 GB/s,
one partition exceeds the 2 ms of an iteration, so the work must leave the loop. An append changes one row, so a checkpoint
needs at most one row for each batch, and a digest two hashes.

## Options

| Option | Result |
|---|---|
| Encode the live state on a thread, and pause applying (`03afa99`) | Replaced. Other topics are spared, but the group's own clients wait for the whole job. |
| A hash table of active producers in front of compact idle ones (1.3.0) | Replaced. At this shape all are active, at 192 bytes a slot, and a rehash or a change of primary visits all. |
| A small write-back cache in front of packed rows | Not built. A freeze would flush it, for all partitions of a shard in one iteration. |
| Sorted copy-on-write chunks of up to 128 rows | Chosen. Windows are varints that an append shifts without decoding, and no growth moves more than a chunk. |
| Tombstones in deltas | Not built. Removals are rare, so one forces a base, and a delta is just a snapshot with fewer rows. |

[docs/internals/replicated-state.md](../../docs/internals/replicated-state.md) describes the result.

## Measurements

All are single runs on a 32-vCPU guest with a load average of 110 to 290 from other work. A roll with three producers
then has a p99.9 of 17 to 37 ms and stalls of up to 82 ms with no event. **So these runs cannot confirm the targets of 10 and 25 ms.**
The rolls use librdkafka at 22,500 appends/s on another topic, data on tmpfs, and checkpoints and digests every 4 s.

| Roll p99.9; stall in the roll; stall with no event, ms | 1.2.4 | `63b4c07` | `04304ef`, at the highest load |
|---|---|---|---|
| `producers` | 1,180; 1,294; 213 | 30; 40; 60 | 49; 76; 77 |
| `dense-producers` | Timed out after 140 s, before the roll | 39; 68; 65 | 125; 191; 162 |
| `groups` | 713; 737; 254 | 18; 26; 42 | 25; 38; 71 |
| `roll`, two runs | 17; 27; 46 and 28; 36; 82 | | 29; 47; 49 and 37; 46; 43 |
| `mixed-producers`, from 1.2.4 | | 1,040; 1,212; 81 | |
| Its second roll, at format 3 | | 51; 90; 67 | |
| `mixed-groups`, from 1.2.4 | | | 1,049; 844; 414 |
| Its second roll, at format 3 | | | 35; 51; 51 |

The roll away from 1.2.4 is as slow as a roll of 1.2.4. No iteration of the new processes took more than 23 ms of CPU in it,
so the old processes are the likely cause.

| | 1.2.4 | `63b4c07` |
|---|---|---|
| Memory for each producer and partition, with the nodes' caches; 24 partitions | 446 B | 143 B, and 163 B at format 3 |
| The same, 96 partitions | | 90 B |
| Written to disk for each record by three nodes: 4 producers; 40,000 (`state-writes`) | 1,446; 8,184 B | 1,456; 2,102 B |

| Thread CPU time | 40,000 producers | 1,000,000 of one batch | 20,000 groups of 8 offsets |
|---|---|---|---|
| Freeze, on the loop | 0.02 ms | 0.8 ms | 0.2 to 0.3 ms |
| Encode, on the worker: format 3; format 5 | 8 to 12; 3 ms | 110; 60 ms | 50 ms |
| Snapshot: format 3; format 5 | 5.7; 2.3 MB | 46; 18 MB | |
| Expiry of none; a fifteenth; all | 0.01; 1.1; 1.3 ms | 0.4; 5; 20 ms | 1.4 to 2.0 ms for an hour |
| The same before erasing in place and summing by chunk | 0.01; 2.6; 1.2 ms | 0.4; 7.8; 40 ms | 5.9 ms |

**Cost.** In two alternating runs of `partition_benchmark`, a batch of one producer takes 318 and 442 ns on the primary, against 245 and 291 ns
in 1.3.0, and 167 and 239 ns on a backup, against 111 and 141 ns. With 40,000 producers the primary takes 507 and 618 ns against 716 and 957 ns,
and a backup 275 and 317 ns against 192 and 271 ns. A whole append costs about 8 us at capacity.

## What failed

- The first roll with 79,000 groups still stalled for 512 ms (`849023d`). The predecessor queued its state for freeing on the worker,
  and then destroyed that queue, which freed it on the loop in 280 to 380 ms. It now keeps the state until it exits.
- Copying each chunk once after every freeze needed no reference count. But a successor freezes at boot, and so copied its whole
  state while it caught up, at about 10 us a chunk. A chunk is now copied only while it is shared.
- A new base was due when the deltas outweighed the old one. A growing partition then wrote its state twice, as a delta and as the next base.

## What remains

- Repeat the latency rows on a quiet machine. The row with few producers was worse in both runs, within the noise.
- A roll still has 28 to 50 iterations above 2 ms of CPU, up to 12 ms; one with few producers has 4 to 6, up to the same length. In a profile of `63b4c07`,
  nearly all of the longest were in a successor's catch-up, in page faults and allocation. A budget for the entries that one iteration applies would bound them.
- ListGroups takes 6 ms for 20,000 groups. Below format 5, dropping a deleted topic's offsets takes 9 to 82 ms, once.
- 1,000 batches that all meet shared chunks take 4 ms. A replica that gets a new incarnation encodes and loads on the loop.
- `groups` has 79,000 groups without members, since four coordinator partitions admit 20,000 each. Only unit tests cover the paced
  activation and timeouts of groups with members.
