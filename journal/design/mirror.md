# Mirroring with equal offsets

## Problem

An operator had no way in from Kafka and no supported backup (issue 20). A copy must keep offsets, so that commits stay valid, and must
survive any crash, and a second mirror, with no gap or duplicate.

## Exactly once

| Option | Outcome |
|---|---|
| librdkafka's idempotent producer, resumed at the target's end | Not built. A killed mirror's request can arrive after its successor has read the end. Two mirrors duplicate everything. It cannot set a start offset or a log-append time. |
| A lease or a fixed producer ID with epochs | Not built. It adds replicated state and still needs the other two features. |
| A conditional append: the batch names its base offset | Chosen. The primary compares one integer, and the mirror has no state. |

So librdkafka reads the source, and the command's own Kafka client writes the target, which is always vrlog. A lost response and a competing
mirror look the same: the append is refused, and the mirror reads the target's last record, compares it with the source and continues.

With `--renumber`, each partition has one request in flight. With two, the second could succeed after the first was refused, which is wrong when two renumbering
mirrors have seen different states of a compaction. A request holds several batches instead, because a log-append time needs a batch for each millisecond.

A start offset above 0 is reached by entries that skip up to 2^31 offsets each. That keeps the 32-bit offset count of requests and the offset
reservation unchanged; offset 10^12 takes 466 round trips. The resulting checkpoint is valid in older formats.

The target state is a state key of the topic, not a setting: AlterConfigs replaces all settings and would promote by accident. Clients treat
`POLICY_VIOLATION` as final, so `topic promote` waits until each running node has confirmed the change. All of it needs format 5, since an older node would admit producers.

## Divergence

librdkafka 2.0.2 exposes neither topic IDs nor leader epochs, and continues silently in a recreated topic that has grown past its position. The
mirror therefore reads an already copied record again before it appends: for each partition at the start, and for each active topic every 400 ms, which is
less than librdkafka's backoff after a failed fetch. A topic that is replaced and refilled within 400 ms, with no failed fetch, is reported only after some records were appended.

## Packaging

Debian's static librdkafka needs libsasl2. A second executable would have to follow `vrlog` through `retain-release`, `make releases` and every copy.
`dlopen` keeps a release one file.

## Throughput

Two clusters of three nodes share one disk. A record of 109 bytes is written to three WALs (1,626 MB/s) and three segments (653 MB/s), which
limits the copy to about 1.4 M records/s on an idle machine. These runs copied 3 million records of 100 bytes, with start and exit, while builds kept the load average at 50 to 90 on 32 cores.

| Design | 24 partitions, s | 1 partition, s |
|---|---|---|
| One thread reads, packs and appends | 4.9 to 6.7 | 4.9 to 6.0 |
| Reading ahead during the append | 4.9 | 4.6 to 6.0 |
| Four copiers that share the partitions | 2.2 | |
| Both (chosen) | 2.1, 2.3 | |
| Both, and lz4 on constant values, which removes the disk | 1.5 | 3.5, 3.6 |

The guess that the copying thread's CPU was the limit was wrong. With one partition, it waits 3.5 to 4.7 s for appends and packs for 0.7 to 0.9 s.
Reading ahead cuts its wait for reads from 1.4 and 1.7 s to 0.6 and 1.2 s, which is within the noise of the total.

The benchmark cases, with 2 million records: 1.03, 1.21 and 1.21 M records/s with 24 partitions, and 0.63 to 0.70 M with one. At 7,500 appends/s the lag had a
p50 of 3.1 and 3.6 ms, a p99 of 7.4 and 8.2 ms, and a maximum of 37 ms.

### One partition

These runs have ten cores of a Xeon guest to themselves. Both clusters share six, and the copy has 3 to 6 million records.

| Each change adds to the previous | Million records/s |
|---|---|
| `deeb75b` | 0.67 |
| Records are encoded in place, and the target skips zstd for them | 0.99, 0.91 |
| The source reads ahead | 0.73, 0.72, 0.63 |
| Five appends of 512 KiB in flight, which is safe with equal offsets | 0.95, 0.96, 0.96 |
| Fetches of 2 MiB instead of 1 (256 KiB gave 0.82) | 1.05 |
| Record lists of the expected size (24 partitions: 1.54, 1.29, 1.47) | 1.14, 1.04, 1.05 |

A faster source first lowered the rate: librdkafka's queue filled, and the copier sent appends of 3 MB one at a time. The limit is now
the reading thread, which frees an allocation of librdkafka's broker thread for each record.

## What remains

- No run against Apache Kafka: no packaged broker was available. The tests use vrlog, librdkafka's mock cluster and a mock broker.
- One unavailable partition delays a session's start, and one diverged topic ends the whole process.
- The source's codec is not kept, because librdkafka does not report it.
- The random simulator has no mirror workload. Simulated tests cover mirrored appends and skips with power losses, state transfers and damage.
