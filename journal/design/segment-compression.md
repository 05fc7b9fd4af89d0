# Compressed segments

## Problem

Records arrive one at a time, so clients cannot compress them, and layout 2 stores 1.13 bytes for each byte of our
JSON telemetry (127 B, 1,000 producers). The fleet's size is set by its disks.

The figures of the next two sections come from a 32-core host with a load average of 45 to 180, and precede the [parity](block-parity.md).
Sizes are exact. CPU times varied by a third between runs.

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

Damage makes a whole block unreadable, so each block has [parity](block-parity.md). Blocks could first grow to 384 KiB, to take a
remainder. One damaged byte then cost 3,331 records, and they now end at 256 KiB.

## Cluster results

The first runs, of 3 to 5 s on the overloaded host, gave batches of 1.1 M/s, a rebuild at 1.07 times and a replay at 0.75 times the rate of
layout 2, and a p99 of 23 ms beside the rebuild. The rebuild's figure came from the length of the run: its fixed steps take about 0.6 s.

The runs below have ten cores of a Xeon guest to themselves, six for the nodes. Other benchmarks used its disk at times. They measure these
changes on `deeb75b`. A JSON value has 148 bytes, including the 20 with which the generator checks it.

| Case | Release 1.2.4 | Format 6 | Target |
|---|---|---|---|
| Stored bytes for each value byte of JSON, sent singly | 1.08 | 0.28; 0.294 with keys | 0.35: met |
| The same for binary telemetry of 44 bytes, with keys | | 0.864 | |
| Batches of JSON, three alternating runs of 8 s, M/s | 1.29, 1.51, 1.35 | 1.69, 1.73, 1.57 | 4.6: **missed** |
| Incompressible batches, alternating runs of 3 to 8 s, M/s | 2.20, 1.89, 1.98, 1.77, 1.41, 1.71 | 1.97, 1.90, 1.87, 1.84, 2.05, 1.73 | No loss beyond the noise |
| Rebuild of 31 million records, s | 19.5 | 5.3, 5.4, 5.9, 5.4, 5.7 | 2.5 times: met |
| Append p99 beside it, at 201 to 251 MB/s, ms | 8.8 | 8.1, 3.9, 4.9, 4.2, 3.6 | 10: met |
| Cold replay of those records, in batches of 100, M/s | 11.6, 12.5, 11.7 | 15.3, 14.4, 14.4 | Met |
| Cold replay of 3 million single records, M/s; later, on a busy disk | 5.5, 5.6; 4.5, 2.9, 4.2 | 5.3, 5.4; 5.1, 5.0, 4.9 | Undecided |
| Seek p99: first by offset; by offset; by time, ms | 1.7; 0.4; 1.1 | 1.7; 1.3; 3.4 | 5: met |

A replay takes up to 2.5 times the nodes' CPU for each record, and an incompressible batch about a third more. Four of five earlier rebuilds had a p99 of 13 to 26 ms. Their donors had deferred
segments to rewrite, and during two the disk wrote 650 to 750 MB/s. Those causes were not separated. Fewer writes are deferred now, and a
replaced file is freed gradually.

## The roofline of batches

A JSON record has 157 bytes in a batch, and each of three WALs stores 162. This disk wrote 1,300 to 1,900 MB/s.

| Limit | For a record | Millions/s |
|---|---|---|
| The disk at 1,600 MB/s: WALs and plain segments | 957 B | 1.7 |
| WALs and compressed segments | 600 B | 2.7 |
| WALs alone | 486 B | 3.3 |
| Two cores a node, plain | 0.55 us | 3.6 |
| Two cores a node, compressed | 1.2 us | 1.7 |

No design that compresses off the append path reaches 4.6 M/s here: the WALs alone would need 2,240 MB/s. The primary could compress a large batch
once, before it replicates it, which divides the bytes by four and zstd's time by three. That puts compression on the append path, and expansion on
every tail read. It was not built.

I expected the CPU to limit batches, but the nodes were half idle. An overloaded shard stored every payload plain, which loaded the saturated disk
further. Now a write needs a permit to compress, and returns it before it waits for the disk. One run of 4 s each:

| Writes that compress at a time under overload | M/s | Node cores | Stored bytes for a record |
|---|---|---|---|
| None: rewrite sealed segments later | 1.82 | 3.1 | 155 |
| **One** | 2.05 | 4.4 | 117 |
| Two | 1.80 | 5.1 | 83 |
| Three | 1.60 | 5.4 | 60 |
| All: always at the first write | 1.51 | 5.5 | 39 |

| Other changes | Result |
|---|---|
| **A second concurrent write** once an eighth of the write buffer is in use | At 1 M/s, 38 stored bytes instead of 51, and a p99 of 7.2 and 5.6 ms instead of 13.4 and 9.3 |
| Segment threads of lower priority | No gain beyond the noise: 7.2 and 4.9 ms. With two permits, 1.81 M/s against 1.69 in one run. |
| **Payloads stay plain unless a sample shrinks by a fifth**, instead of a sixteenth | The generator's random records no longer pass through zstd. Not measured alone. |
| A zstd hash table of 2^11 entries | 2.6 to 3.1 ns a byte instead of 3.8 to 4.3 on telemetry, but 9 and 14% more bytes on source code and a package list |
| LZ4; ISA-L's deflate | 2.0 and 2.1 ns a byte, for ratios of 0.34 and 0.26 instead of 0.23 |

## Inputs that nothing was tuned to

One partition, cold, one run each. "Before" is `deeb75b`.

| Operation | Release 1.2.4 | Before | Now |
|---|---|---|---|
| Sequential fetches of 1 byte, us a record | 66 | 495 | 38 |
| Of 4 KiB | 3.9 | 26.4 | 2.9 |
| Of 64 KiB | 1.30 | 2.15 | 1.16 |
| Of 1 MiB | 0.38 | 0.68 | 0.25 |
| Seek p50 by offset; by time, ms | 0.35; 0.73 | 0.53; 0.94 | 0.81; 1.26 |
| Metadata for 1; 500 partitions, ms | 0.06; 0.06 | 0.06; 0.08 | 0.06; 0.07 |
| `produce`: one line; 1.5 M numbers; C++ source; 100 lines of 800 KB, ms | 13; 464; 646; 785 | 14; 484; 640; 786 | 17; 436; 548; 755 |
| `consume` | 16; 103; 149; 194 | 18; 152; 198; 323 | 18; 104; 117; 426 |
| `consume --json` | 14; 1,158; 1,196; 664 | 17; 1,269; 1,266; 807 | 16; 570; 455; 241 |

The worst gap was a small fetch, which expanded a whole block. Keeping the rest of the block gave 42, 3.0, 1.02 and 0.67 us. Reading ahead of a
sequential consumer then gave the gain at 1 MiB. Seeks became slower because a write now fills one block, where it used to give two halves. That
halves the share of a 4 KiB parity. The 426 ms are not explained: the next run, with `--json`, read the same records in 241.

## What remains

- A shard that is always overloaded compresses only a third of its writes, and no metric shows its deferred bytes.
- A transfer sends deferred blocks as they are.
- `stored_bytes`, and with it placement, count restored bytes and not the files.
- `vrlog produce` has one request in flight for each partition.
