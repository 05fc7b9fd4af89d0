# Log compaction

## Problem

Kafka Connect, MirrorMaker 2 and every stateful Streams application stopped at their first CreateTopics, on `cleanup.policy=compact`.
Kafka's own design does not fit: its replicas clean independently, so their bytes differ, vrlog's scrubber would report a fork,
and a replica that was down while tombstones expired brings deleted keys back.

## Where the result is computed

Only the last option was built. The others were rejected by reading the code, and have no measurements.

| Option | Why not, or why |
|---|---|
| Each replica compacts by itself | The fault above. |
| An entry names a range, and each replica computes the same plan | The key map, its memory limit and every compressor would be part of the format. |
| The surviving records go through the WAL | It writes them twice on each replica, and large entries delay appends. |
| An entry has a bit for each record, and each replica rewrites its segments with a frozen function | This was the planned design. The function could never compress, every replica would pay its CPU time, and a replica that missed a plan would need a copy from a peer anyway. Each replica cuts its own segments, so a range boundary would split files, and repair, state transfer, the scrubber and the fork check would all compare revisions. |
| **The primary writes an immutable file, a majority copies it, and an entry names its checksum** | One path serves replication, repair and state transfer. The bytes are identical by construction, and nothing but the file's layout is frozen. For the segments, compaction is retention, so the code that verifies them did not change. |

The cost is network traffic: each backup receives every rewritten file, compressed. With the default dirty ratio, that is about as much as the appends.
A fault in the primary's rewrite also reaches every replica, where a rewrite on each would have had a second opinion on bad memory, which is outside the fault model.

No entry is needed before the copy. A file's name has its revision, and a replica keeps every file whose revision it has not applied.

## Finding the last record of each key

| Option | Why not, or why |
|---|---|
| A map of digests, as in Kafka | A collision loses a key. |
| A map of whole keys for as much of the log as fits, repeated | Each round reads the whole log, so the time is quadratic in the keys. |
| **A map of whole keys that spills into 256 buckets by hash** | Two reads of the log, whatever its size. A hot key takes one entry for each spill. |

The pass collects the offsets that survive, not those that are removed, because a spill then needs no second list. A lost survivor would be a lost
record, so each chunk of the scratch file has a checksum, and the second read fails unless it meets every survivor. Without space for the scratch file,
the keys are divided into slices, and the log is read once for each.

## Details that took a second attempt

- **The last batch.** Three of the tested clients fail on a response with only an empty batch, so the last batch stays in the segments. It still
  replaces earlier records: otherwise an idle topic would keep two values of its last key.
- **The end of a rewritten batch.** Kafka keeps the last offset delta for its producer state. vrlog checkpoints that state, so the batch ends at its last
  record, and every Fetch gets a record at or after its offset.
- **Passes that only expire tombstones** take at most a tenth of the time. The first version applied that pause after every pass, and simulator
  seed 308 found tombstones that stayed for two minutes with `delete.retention.ms=0`.
- **Discarding a file after a failed pass** is safe only if no other primary can commit the same bytes, so a file's name has its writer's leader epoch.
- **A file that a killed process had renamed** may have a name that is not durable. It counts toward a majority only after another import.
- **A full disk.** The first version kept half of a threshold free that is itself above `min_free_space`, so no pass could write a file when it was needed most. It also waited
  for a dirty ratio that no append could reach.
- Two tests expected the wrong thing: a pass whose records are all replaced writes no file, and the mirror packs a small topic into one last batch,
  which is never compacted.

## Measurements

One run each of the suite's `compaction*` cases, with a g++ release build of `ee56ddfc`. The machine had 32 cores and a load average near 100, so CPU times are
inflated by shared caches and cores, and wall times and latencies mean little.

| Measurement | Result | Target |
|---|---|---|
| 10 and 100 million distinct keys: CPU time for each key | 0.84 and 1.05 µs | About linear: met |
| The same: memory added to the node | 60 and 59 MiB | 256 MiB: met |
| Input for each CPU second, values of 100 and 1,000 hexadecimal digits, two updates of a key on average | 76 and 174 MB/s | 200 MB/s: **missed** |
| Stored over live bytes, Zipf 0.99, default settings: mean and peak | 1.64 and 2.57 | 2: met by the mean, **missed** by the peak |
| Append p99 over the steady one: during a pass, and in a roll with passes | 1.48 and 1.30, with no error or retry | Not decided: the steady p99 was 188 and 72 ms |

The first version of the throughput case reported 330 and 789 MB/s. It used `vrlog-bench --keys`, which gives all records of a batch one key, so nearly nothing
survived. That also made its live data 1.75 MB, below the 4 MiB at which a pass starts. Those figures are void.

In a profile of the second read of 100 million keys, sorting the surviving offsets took 22% of the samples, and zstd about 35%. A bitmap has replaced the sort; its
gain is not measured. The log is decompressed twice and its survivors compressed once, and no change here avoids that. The peak of the stored bytes cannot be below 2 with a dirty ratio of 0.5,
because the pass starts at 2 and writes its output before it frees its input. A lower `min.cleanable.dirty.ratio` trades CPU time for it.

## What remains

- A retry of a batch that has lost records is recognized by its CRC. KafkaJS sets new timestamps in each attempt, and also reuses sequences for other records, so another CRC
  is ambiguous. The first version stored it, which restored a deleted key. It is now refused, and that producer needs a restart. [A CRC without the header](../bugs/bug-4965-retry-with-new-timestamps.md) has since decided it.
- A pass reads the whole partition, also where only a few bytes are new. The dirty ratio bounds that cost, and `max.compaction.lag.ms` does not.
- A replica that cannot run is deleted after a comparison of its segments only. Its range files do not serve the repair of other members.

`control::Options::allows_compaction` is the one switch. While it is false, `cleanup.policy=compact` is refused as in 1.5.0.
