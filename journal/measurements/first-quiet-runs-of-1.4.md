# The first runs of 1.4.0 on an unloaded guest

The entries on large state, paced rolls, the checkpoint log and fair scheduling were measured beside compilers. These runs of
`fe361c9` had a 32-vCPU guest to themselves. Each is one run of `make bench` with `--duration` 3 to 10, except `roll`, which is two.
They show where to work next, and are too few and too short to publish.

| Case | Result | Target |
|---|---|---|
| `roll`: p99.9; stall | 6.8 to 7.5; 10.0 to 10.5 ms. Release 1.2.4, alternating: 8.5; 10.6 to 11.6 | No worse |
| `producers`: roll p99.9; stall | **21; 40 ms**, while the guest waited 17 s for its host's CPUs | 10; 25 |
| Its stall with no event; memory | 14.5 ms; 148 B | 25; 150 |
| `active-partitions`, 1,200: p50; p99 | 2.0; 6.3 ms | |
| `partition-roll`, 1,200, librdkafka: p99.9; stall | **53; 113 ms** | 25 |
| The same through `vrlog-bench`'s own client | 11; 20 ms | |
| Both cases with 10,000 partitions | **No result** within the 112 s that each run was given | |
| `large-records`; `decompression`: the light client's p99 | **25; 30 ms** | 10 |
| Their slowest heavy client over the fastest | 0.03; 0.05 | |
| `reconnection` | **No result** before the same limit | |

With 1,200 partitions, librdkafka stalls five times as long as the generator's client. That gap has not been traced.

One run of `latency` took 257 us of CPU for each append, against 217 for 1.2.4. The guest waited 34 s for its host in that run, so
its latencies say nothing, but the CPU suggests that the cost of 1.3.0 ([4 to 5%](../design/freshness-witness.md#cost)) has grown.
