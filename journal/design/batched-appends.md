# Large batches

## Problem

Release 1.2.1 took 2.30 M records/s at p99 141 ms, and the [baseline](../measurements/baseline.md) 3.12 M at 38 ms.

## Causes

I suspected the shard's CPU. It was only 52% busy, and compact encoding was not among the profile's large entries.

1. **Descriptors.** The virtio disk has no indirect descriptors, and a request has at most 254 segments. A WAL
   write of 1 MiB from small pages needs up to 256. From a huge page it needs one.
2. **A node that falls behind.** The high p99 belonged to every third partition, so to one node. The other two
   commit without it, its WAL queue grows, and it admits no client until that queue is short. Its writes had the
   same 1 MiB limit as theirs, so it hardly caught up. A write now takes half of the queue, up to 4 MiB.
3. **Checkpoints.** One shard has one ring where the baseline had two, and so twice the checkpoints for each
   byte. They now come [after 84 MiB instead of 48](checkpoint-schedule.md).
4. **Threads.** Checkpoints and segment writes shared four threads. Paced writes now have their own four.

## Each change by itself

Release 1.2.2 with one change undone, on an idle guest. Median and range of three alternating runs of 3 s.

| Variant | Millions/s | p99, ms |
|---|---|---|
| Release 1.2.2 | 3.42 (3.12 to 3.47) | 38 (31 to 45) |
| Small pages | 2.94 (2.67 to 3.03) | 44 (38 to 48) |
| Writes of at most 1 MiB | 3.25 (3.09 to 3.56) | 69 (48 to 101) |
| Checkpoints after 48 MiB | 3.31 (3.24 to 3.42) | 51 (45 to 55) |
| Shared threads | 3.39 (3.03 to 3.55) | 48 (39 to 48) |
| The baseline | 3.03 (2.59 to 3.33) | 48 (36 to 49) |

Huge pages give the rate, and the others the p99. The gain of the threads is within the spread. A shard keeps up
to three huge pages once it has written 64 KiB at a time.

## What did not work

These ran beside builds, two runs each, with the switches of `63502d4` (removed in `88fb4ac`).

- **No write-back under write pressure:** 2.77 and 2.33 M/s, against 3.03 in both.
- **Four WAL writes in flight:** 3.04 and 3.48 M/s, against 3.50 and a disturbed 2.00.
- **Four paced writes at a time:** 1.87 and 1.74 M/s, against 1.71 and 1.66, which is within the noise.
- **Eight shared threads** (`0a076be`, replaced in `fedf793`) lowered p99 from 73 to 41 ms in medians of three
  runs. They also doubled the concurrent checkpoints of 10,000 partitions, whose p50 went from 8.1 to 11.3 ms
  (one run).

## What bounds it now

The device wrote 680 B for each 100 B record, or 2,300 MB/s. [Writing batches once](write-once.md) halved that, and was removed again. That page also has the gain of
three smaller changes, which came from one profile of `batched`:

| Share of the CPU | Change |
|---|---|
| 10.5%: zstd on samples of random payloads, and on whole ones below 64 KiB | A log whose payloads do not shrink skips a size that doubles up to 4 MiB. At most that much stays plain after its data changes. |
| 3.4%: the copy of payloads into a column | Large ones go directly into the block. |
| 3.1%: the copy into the tail | It shares the memory of an entry of 32 KiB or more. |

The three checksum passes over a batch took about 2% together, and were left alone.

## Small writes leave the huge pages alone

A small WAL write took any spare buffer, also the only huge page. After a delay, the next write is large, and the shard then allocated another huge page, which took 6 ms in a guest.
Small and large writes now have spare buffers of their own. In `dense-native` on a shared machine, iterations with over 4 ms of CPU in their deferred tasks fell from 4, 11 and 15 in three
runs of 56 to 70 s to 1 in a run of 86 s. The cost is three more spare buffers of at most 64 KiB. The effect on the latency of appends is below the noise.
