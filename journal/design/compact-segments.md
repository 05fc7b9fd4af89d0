# Compact segments

The code is in the commit "Release 1.1.0".

## Problem

A 100-byte value that is sent alone takes 170 bytes as a Kafka batch. The target is 115, with the same
bytes for readers. Repair and replay also need a file to remain a function of its batches.

## Options

Only the last was built. The other figures are arithmetic.

| Option | Overhead | Why not |
|---|---|---|
| Compress blocks of batches | Unknown; the CRC alone is 4 B | Block boundaries depend on write timing, and a seek expands a whole block. |
| Encode each batch by itself | About 18 B, of which the timestamp takes 6 | Over the limit. |
| A producer dictionary for each index interval | About 8 B on a hit | An interval has 1,100 batches and the fleet 40,000 producers, so hits can be rare. |
| Differences from the previous batch | 7 B for one producer, up to about 15 B for unrelated ones | Chosen. |

Kafka's own CRC, XORed with a hash of the fields that it omits, is the stored checksum. The writer
therefore checksums no payload, and the reader's check also covers the expansion. It has 32 bits where
layout 1 has 64. Each index point carries the 24 bytes of context, so a read can start there.

## Measurements

`partition_benchmark DIRECTORY --batches 2000000 --format-version N`, three alternating runs on a 32-vCPU
guest with a load average near 100. Its batches come from 1,000 producers and have log-append timestamps
far from their create times, which costs them 5 B each.

| | Format 2 | Format 3 |
|---|---|---|
| File bytes / batch bytes | 1.000 | 0.684 |
| Event-loop CPU for a batch on a backup, ns | 95, 94, 80 | 102, 173, 120 |
| The same on the primary | 279, 289, 239 | 245, 402, 297 |
| Disk-worker CPU | 119, 123, 107 | 108, 143, 121 |
| Seek by offset, p50, ms | 0.05, 0.07, 0.04 | 0.16, 0.26, 0.16 |
| Warm replay, MB/s | 2,291, 2,754, 3,488 | 1,352, 744, 610 |
| Cold replay, MB/s | 1,346, 1,518, 1,447 | 737, 673, 1,090 |

The event loop pays for computing each batch's compact size, which the index needs. Replay of
single-record batches is the real cost: one thread expands and checksums them, and a profile splits that
time about evenly between the two. Tailing consumers read memory and are unaffected.

## The append cost in a cluster

The case `capacity` at `4e9c51c`, with `vrlog upgrade revert` before the topic's creation for format 2. Three
alternating runs of 1.5 s, beside builds.

| | Format 2 | Format 3 |
|---|---|---|
| Single records, thousands/s | 1,010, 773, 827 | 913, 800, 690 |
| CPU of all replicas for each append, us | 5.3, 6.4, 6.4 | 5.8, 6.5, 7.4 |
| Device bytes for each append | 1,070, 1,090, 1,080 | 890, 880, 890 |

Format 3 writes 18% fewer bytes. It took more CPU in each pair, by 0 to 17%, and 1% more in the medians.
