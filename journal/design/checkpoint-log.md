# One checkpoint log for each shard

## Problem

At 10,000 active partitions a node took about 500 checkpoints a second, each with a segment sync, a file sync and a
directory sync. The p99 was 89 ms, against a target of 5 ms (issue 18). To lower that rate the WAL spaced its writes by
up to 3 ms, which alone excludes the target. Each reclaim pass also visited every slot of the shard four times.

The floor is one sync for a batch of checkpoints, plus one for each segment write. At 7,500 appends/s a node stores
about 1.3 MB/s of batches, and 48 MiB of write buffer gives each of 10,000 partitions about 6 KB a write: 215 syncs a second.

## Design

| Question | Chosen | Rejected without building |
|---|---|---|
| How a record finds its checkpoint | By checksum. Boot scans the log. | A position in the record: each compaction would rewrite the records of idle groups. |
| Chain | A root lists the links and the runs of records. | One frame with everything: a damaged record would cost the whole replica. |
| Space | Files of 2 MiB. The emptiest is compacted while under half of the log is used. | A prewritten ring: a state can be 2 GiB, and each lap would copy all idle state. |
| What is carried | Exactly the unwritten batches, so no second budget is needed. | Written but unsynced ones too: about half the syncs by arithmetic, but boot would overfill the write buffer. Serving reads from the log: a second read path, and over 1 GB to scan at boot. |
| When | From 128 replicas in a shard, and until the partition is idle for an interval | Always: few partitions gain nothing, and a lost log file would cost them records. |
| Write spacing | Only for groups below format 5 | Removing it: a roll from 1.2.4 runs at format 3. |

The witness needs no new field. It covers the durable record, which names one root by checksum.
A revert needs no converter: its checkpoint in the older version syncs the segments and is a file, and the purge
deletes the log. A replica that is archived or reincarnated first writes such a file too, so both still work on one directory.

The cost is a larger unit of damage. A lost block can hold the roots of several groups, and a lost file those of
most active groups of the shard. Each is refilled from its peers.

## What failed

- The ID of a checkpoint in the log was the checksum of its root, and that of a file the checksum of its content. A
  file with the content of the previous base therefore named that base, and boot reported the checkpoint as lost.
  The simulator and the fault tests passed; a fork scenario at format 5 found it. The ID is now the complement.
- The librdkafka driver did not start at 10,000 partitions, because it queried their offsets one by one. It also parsed
  its statistics on the sending thread. With three producers, both builds then reached 5,400 appends/s with equal
  latencies, so the client's 45 requests in flight were the likely limit. The case has twelve.

## Measurements

Three unpinned nodes with one shard each, 7,500 offered appends/s, on a 32-vCPU guest with a load average of 165 to 180.
Single runs at `346e4b0`, before compression, deltas and batched ticks. Counts are those of one node.

| | 1.2.4, 10,000 partitions | Log, 10,000, run concurrently | Log, 1,200 |
|---|---|---|---|
| Client | Generator, no consumer | The same | librdkafka, one consumer |
| WAL laps | 1.7 | 1.7 | 1.5 |
| Appends/s reached | 4,173 | 4,982 | 7,519 |
| Checkpoints/s | 429 | 368 | 45 |
| Their syncs/s | 1,287, at three each | 8 of the log and 198 of segments | 5 and 26 |
| CPU for each append, us | 429 | 320 | 235 |
| Peak resident memory, MiB | 325 | 333 | 132 |

The log's counts omit three directory syncs at each partition's first segment sync. The log held 9 to 53 MB
at the end of three runs with 10,000 partitions.

**The p99 target is not verified.** Every run of either build had a p99 from 164 ms to over a minute, and the generator
itself was 10 to 39 ms late. The log, the carried records, the removed spacing and the cheaper pass were not measured separately.

## What remains

- Run `make bench BENCH_ARGS="--cases active-partitions"` on an idle machine.
- Without spacing, a fast disk can lap the WAL in about 4 s, which is 2,500 checkpoints a second at 10,000 partitions. No
  run reached that. If their CPU matters, a spacing of 0.5 ms or a larger WAL would lower it.
- A pass still reads a compact entry of each active group, and starts up to 64 neighbouring checkpoints at once.
- A base of gigabytes delays the shard's other checkpoints while it is written.
- No command extracts the runs that the log keeps for a replica whose checkpoint is lost.
