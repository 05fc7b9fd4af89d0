# Compressed segments

## Problem

Records arrive one at a time, so clients cannot compress them, and layout 2 stores 1.13 bytes for each byte of our
JSON telemetry (127 B, 1,000 producers). The fleet's size is set by its disks.

All figures come from a 32-core host with a load average of 45 to 180. Sizes are exact. CPU times varied by a third
between runs, and wall-clock figures by much more.

## At the first write, or by rewriting

`7722069` has both pure designs behind a variable, and `94cd5df` removes it. `partition_benchmark`, single records:

| Design | Stored / value bytes | Bytes written for a record | Worker CPU for a record, ns |
|---|---|---|---|
| Layout 2, one run | 1.13 | 144 | 470 |
| Compress at the first write, two runs | 0.193 | 25 | 690, 590 |
| Write plain, and rewrite the sealed segment, two runs | 0.193 | 159 | 1,350, 1,490 |

Rewriting gains no size, and leaves up to `segment.bytes` of each partition uncompressed. Its one advantage is that it can
wait. zstd takes about 300 ns a record, and a two-core node at 3.5 M records/s has 570 ns for everything, so by
calculation it would cost a third of the peak. Level -5 saves only a fifth to a third of the encoding time, and stores 0.32.

We chose both: compress at the first write, but store payloads plain while large writes fall behind, and rewrite those
segments afterwards. The first test for that was write pressure alone. That was wrong: the carried records of many slow
partitions cause it permanently, so a busy partition beside them would never have been compressed.

The event loop does less than before, since it no longer computes each batch's stored size for the index: applying a batch
took 501 ns instead of 606, and 320 instead of 392 with random values.

## Encoding

Stored bytes for each value byte, with 1,000 producers in random order. The first two columns are generated. Flights, weather
and earthquakes are from `vega-datasets`, one JSON object a record, and the last is a `dpkg.log`. They were first read after the encoder was written.

| Variant | JSON | Binary, 24 B | Flights | Weather | Earthquakes | Log lines |
|---|---|---|---|---|---|---|
| Layout 2 | 1.106 | 1.525 | 1.146 | 1.166 | 1.019 | 1.187 |
| Its bytes through LZ4 | 0.359 | 1.375 | 0.405 | 0.367 | 0.227 | 0.400 |
| Through zstd -1 | 0.271 | 1.167 | 0.316 | 0.259 | 0.149 | 0.304 |
| And no CRC for each batch | 0.225 | 0.965 | 0.244 | 0.189 | 0.140 | 0.231 |
| **And columns, with sequences by producer** | 0.186 | 0.810 | 0.193 | 0.117 | 0.130 | 0.161 |
| Blocks of 1 KiB instead of 256 | 0.554 | 1.492 | 0.555 | 0.504 | 0.457 | 0.563 |
| 4 KiB | 0.336 | 1.170 | 0.333 | 0.277 | 0.269 | 0.335 |
| 16 KiB | 0.236 | 0.945 | 0.249 | 0.164 | 0.181 | 0.236 |
| 64 KiB | 0.200 | 0.877 | 0.217 | 0.134 | 0.142 | 0.193 |
| 1 MiB | 0.172 | 0.814 | 0.175 | 0.101 | 0.122 | 0.138 |
| Level -5 instead of 1 | 0.315 | 1.071 | 0.360 | 0.312 | 0.210 | 0.217 |
| Level 3 | 0.191 | 0.792 | 0.192 | 0.118 | 0.135 | 0.157 |
| Level 6, at about three times the CPU | 0.166 | 0.762 | 0.179 | 0.110 | 0.117 | 0.151 |

A block of 256 KiB is one write. One of 1 MiB would save 6 to 14% on text, and quadruple the cost of a seek and of damage.
Random values take 1.04 instead of 1.13.

A partition with three records a second wrote every 2 s. Writes of six records store 0.55, and of 160 records 0.21, so such a
write now waits for 32 KiB. A shared dictionary was not built: its loss would damage every block.

## Departures from format-5.md

There is no manifest. A file's successor has the same name and offsets, so one rename replaces it, and each block states its own
offsets. Compaction would still need one.

Positions are no longer a function of the batches. A repair therefore finds the next intact block by its marker, fills the gap
if its blocks fit, and copies the file otherwise. Markers inside a body are escaped, or a record that contains a block could
be taken for one. An index is checked against the file when it is loaded.

Damage is less local than before: replicas that each lose a different record of the same block's offsets cannot repair each other.

## Cluster results

One run each, of 3 to 5 s, against the same build at format 5. The host's durable write had a p99 of 8 to 10 ms, so only the
first two rows are reliable. Each value includes the 20 bytes with which the generator checks it, and has an 8-byte key.

| Case | Result | Target |
|---|---|---|
| Stored / value bytes, JSON | 0.271 | 0.35: met |
| The same, binary | 0.825 | |
| Batches of JSON | 1.1 M/s, 1.10 times format 5 | 4.6 M/s: missed |
| Incompressible batches | 1.23 times | No loss: none seen |
| Rebuild of 6 million records | 1.07 times (4.2 s against 4.5 s) | 2.5 times: missed |
| Cold replay | 0.75 times | No slower: missed |
| Append p99 beside the rebuild | 23 ms; 14 to 26 ms at format 5 | 10 ms: missed |

The rebuild is not attributed. It should copy about a quarter of the bytes. Its time includes formatting the node, the learners' random
start delay and the membership changes, which a run this short does not amortize. The saturated host may also have left deferred
blocks, which the case does not wait for.

Replay costs more CPU: 230 to 440 ns a record in `partition_benchmark`, against 180 to 240. It can win only where the disk is the limit.
A seek takes 0.3 to 0.5 ms at p50 instead of 0.2, and 0.6 to 0.9 ms by time. Its p99 was 0.5 to 7 ms, and 3 to 5.5 ms with layout 2.

## What remains

- Run the three cases for 30 s on an idle host, and attribute the rebuild.
- Expand the next blocks of a sequential reader ahead of its fetch, on another thread.
- Import without the page cache, which [rebuild-beside-appends.md](rebuild-beside-appends.md) proposes.
- Compress deferred blocks before a transfer sends them, and free a replaced file gradually, as a deleted one is.
- A shard that is always overloaded never compresses, and no metric shows its deferred bytes.
- `stored_bytes`, and with it placement, count restored bytes and not the files.

## A hard limit on blocks

The figures above are from blocks that could grow to 384 KiB, to take a remainder. One damaged byte then cost 3,331 records in
`test_reports_damaged_range`, whose limit is 2,500. A write is now split into equal blocks of at most 256 KiB, so one just
above that size gives two of 128 KiB. JSON telemetry then took 0.196 bytes for each value byte in `partition_benchmark`.
