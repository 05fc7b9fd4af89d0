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
  Seed 1633 then started such a pass for the first tombstone of a slow pass, and the others waited for 65 s. It now starts later by the last pass's duration.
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

### The key map's cache misses, and the peak

The same cases with `--duration 3`, alternately with g++ release builds of `4104775b` and `78aec837`, at a load average of 150 to 190.

| Measurement | Before | After | Change |
|---|---|---|---|
| MB/s for each core, values of 100 bytes | 66 to 70 | 77 to 84 | The map prefetches the slots and entries of up to 512 records. Its share of a profile fell from 19% to 9%. |
| The same, 1,000 bytes | 114 to 128 | 127 to 141 | The encoder also reserves its buffers. The two changes were not measured apart. |
| Stored over live bytes: peak | 2.59 to 2.63 | 1.86 to 1.94; 1.98 in an interrupted series | A default dirty ratio of 0.4, and files of a sixteenth of the partition. Not measured apart either. |
| The same: mean | 1.67 to 1.69 | 1.51 to 1.55 | |

By calculation, the lower ratio makes a pass read 2.5 bytes for each appended one instead of 2.

200 MB/s is still missed. With 100-byte values, zstd's compression of the survivors takes about 28% of the samples, the kernel 18%, and copies 7%. Storing the survivors uncompressed would
double the stored bytes of this input, and keeping the first read in memory would end the bound on memory.

## What remains

- A retry of a batch that has lost records is recognized by its CRC. KafkaJS sets new timestamps in each attempt, and also reuses sequences for other records, so another CRC
  is ambiguous. The first version stored it, which restored a deleted key. It is now refused, and that producer needs a restart. [A CRC without the header](../bugs/bug-4965-retry-with-new-timestamps.md) has since decided it.
- A pass reads the whole partition, also where only a few bytes are new. The dirty ratio bounds that cost, and `max.compaction.lag.ms` does not.
- A replica that cannot run is deleted after a comparison of its segments only. Its range files do not serve the repair of other members.

`control::Options::allows_compaction` is the one switch. While it is false, `cleanup.policy=compact` is refused as in 1.5.0.
