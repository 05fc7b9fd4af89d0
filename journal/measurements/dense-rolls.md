# Where the time of a dense roll goes

Four nodes with two cores each in three racks, so that the upgraded node has 13,400 replicas and the restarted one 6,700. One topic of 13,400 partitions, 40,000 records/s of mixed sizes, and a tailing consumer. The client is the generator's own,
as in `dense-native`. Every figure is **one run on a shared machine**: compilers used the idle cores and the disk, and the serving shards were 80 to 100% busy with no event.
A temporary patch logged each loop's iterations, appends and writes every 100 ms, and `perf` sampled all cores. librdkafka is absent from the tables: on four cores it
was seconds behind at 8,000 records/s with no event, while no append took 20 ms on the server.

## Release 1.6.0

Seconds after the command, when half of the groups, 90% and all had finished the phase. "Zipf 1.4" is the benchmark's traffic, on the disk. "Zipf 0.99" keeps every partition
active, on tmpfs; there the client sent one record in a request and fell behind.

| In-place upgrade of one node | Zipf 1.4 | Zipf 0.99 | Why the last were last |
|---|---|---|---|
| Preflight and permit | 2.8 | 1.8 | |
| Drain of 3,350 primaries | 3.5; 5.5; 5.8 | 5.0; 6.5; 6.6 | The sweep shares 6% of a busy loop with a scan that checks every 5 ms whether it has ended. |
| Close and boot, until | 11.2 | 11.0 | Closing takes 2 s, a third of it in waking threads for empty disk queues. The boot takes 3 s: a quarter for the WAL, a fifth for listing directories. |
| Rejoin of 13,400 replicas | By 17 | By 45 | State transfers |
| State transfers: count; times | 268; 14.9; 15.4; 17.2 | **3,976**; 36; 41; 45 | A replica's share of the entry cache is a few KiB, and the node was absent for 5 s. |
| Clients pass to the successor | 16.2 | 16.6 | At the timeout of 5 s. Some group is always changing its view, because the primaries are returning already. |
| Return of the primaries | 16.6; 19.6; 22.6 | 19.4; 37.8; 48.8 | It starts 2 s after the boot, on a successor whose iterations take 10 to 70 ms. |
| The command ends | 22.0 | **72.4** | Digests |
| Longest append on a server, ms | 146 | **3,612** | Below |
| Client: p99; p99.9; longest stall, ms | 48; 96; 152 (no event: 25; 49; 84) | | |

| Stop and start of one node, which is down for 3 s | Zipf 1.4 | Zipf 0.99 |
|---|---|---|
| Drain | 1.0; 2.5; 2.7 | 1.0; 1.8; 2.0 |
| The process has exited; the next has booted | 3.7; 8.6 | 3.3; 8.1 |
| State transfers: count; times | 312; 9.6; 9.7; 10.3 | 1,235; 14.4; 15.0; 15.4 |
| Return of the primaries | 11.8; 12.4; 12.7 | 13.0 to 24.4 |
| Longest append on a server, ms | 32 | 61 |
| Client: p99; p99.9; longest stall, ms | 50; 87; 124 | |

The limit for one group's handover is two writes of the durable record and one entry, about 2 ms here. It took 4.4 ms at p50, 15 ms at p90 and 98 ms at p99.

### What waits

- **Stalls of seconds are a full write buffer.** The successor applies its WAL again, which fills `write_buffer_size`. Every replica with unwritten records then stops applying until
  a write of its own has completed, and thousands are in that queue. In all 98 samples of a primary with a waiting request, it was paused for that reason. Its entry was committed.
- **Stalls of 50 to 300 ms are handovers to a saturated successor.** One took 104 ms for the first write of the durable record, 110 ms for the second, and 87 ms for the first entry.
- **One iteration of 394 ms** moved the entries of replicas that had not rejoined yet out of the successor's full WAL.
- **The rest is CPU time with a flat profile.** The successor's shard was busy throughout. No function had more than 4%; peers' frames were 22%, applying entries 12 to 18%, and reclaiming the WAL up to 9%.
- **A crash,** at 8,000 records/s through librdkafka, started 3,350 views within 0.9 s. Iterations took up to 73 ms and appends up to 157 ms, because the consumer asks for every partition at once.
