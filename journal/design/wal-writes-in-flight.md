# How many WAL writes are in flight

## Problem

With one write in flight, an entry that just misses a write waits for two. More writes in flight remove
that wait but make each batch smaller. The guess was that two would lower the median by a quarter.

## Measurements

`build/release/storage_benchmark DIRECTORY`, 24 replicas, two seconds of Poisson arrivals, on a 32-vCPU
EPYC guest with one ext4 virtio disk. The machine was compiling at the same time (load average 10 to
16). Each cell is p50 / p99 in ms, then writes a second, then cores, the generator's included.

| In flight | 7,500/s of 170 B | 100,000/s of 1,700 B | 4,000/s of 128 KiB |
|---|---|---|---|
| 1 | 0.33 / 0.64; 3,471; 0.61 | 0.50 / 1.37; 2,826; 1.24 | 0.96 / 2.66; 1,430; 1.14 |
| 2 | 0.37 / 1.39; 4,289; 0.82 | 0.50 / 1.40; 5,003; 1.49 | 0.76 / 2.32; 2,257; 1.20 |
| 4 | 0.35 / 1.33; 5,327; 0.95 | 0.53 / 6.34; 7,617; 1.77 | 1.13 / 19.2; 2,451; 1.30 |
| 8 | 0.42 / 1.51; 5,306; 1.02 | 0.65 / 1.90; 10,950; 2.12 | 0.75 / 1.83; 3,056; 1.41 |

The guess was wrong for small writes: the median did not fall, and CPU rose with the number of writes.
A profile shows mostly context switches of the writer threads and the event loop. Overlap helped only
with large writes.

A second run, at load average 30, compared one write in flight with two that overlap only when 128 KiB
are queued. The medians were 0.39, 0.45 and 1.00 ms against 0.48, 0.56 and 0.91 ms, and the cores 0.56,
1.14 and 0.91 against 0.50, 1.03 and 0.96. Those differences are within that run's noise. A third run,
at load average 53, saturated the machine and is not usable.

## Decision

At most two writes are in flight, and the second starts only when 128 KiB are queued
(`min_overlapping_write_size`). Small appends then cost what they do with one write in flight. This
holds for a disk that completes a write in 0.2 ms. Network volumes, with a latency of milliseconds
and more parallelism, were not measured.

## 1.6.0: the node measures

`WalOverlapPolicy` compares the median latency of 128 small writes with and without overlap, including the wait in the queue. It keeps
overlap if that is 15% faster, and repeats the trial after 1, 16, 256 and then every 512 windows, or when the latency doubles. A rule from
the device's queue count was not built: it cannot see a throttled volume, or a disk that several nodes share.

The method is that of [one-flush.md](one-flush.md); cells give three runs. The *parallel device* is tmpfs with writer threads that sleep 1 ms in each write.

| Device | Overlap | Writes/s of a node | p50, ms | p99, ms | CPU for each append, us |
|---|---|---|---|---|---|
| One virtio disk | Never | 2,283, 2,245, 2,366 | 0.99, 1.00, 0.96 | 1.54, 1.52, 1.57 | 267, 274, 265 |
| | Always | 3,708, 4,321, 3,933 | 1.20, 1.00, 1.12 | 2.11, 1.78, 1.92 | 328, 326, 330 |
| | First policy | 2,052, 4,138, 4,100 | 1.07, 1.02, 1.06 | 1.87, 1.70, 1.73 | 280, 328, 330 |
| Parallel | Never | 792, 803, 788 | 2.30, 2.27, 2.34 | 3.01, 2.91, 3.04 | 226, 219, 230 |
| | First policy | 2,510, 2,453, 2,438 | 1.74, 1.79, 1.79 | 2.14, 2.18, 2.21 | 322, 328, 330 |

The first policy gained 22% at p50 and 28% at p99 on the parallel device, and chose wrongly on the virtio disk in two runs of three. It had two faults:

- **It counted the wait of a write's first entry**, which is twice that of the mean entry. Waits of 265 and 70 us, with writes of 388 and 468 us, then looked like a gain of 18%. With half of the wait, they are 3%.
- **Writes could start 125 us apart**, which cost 22% more CPU on the virtio disk. The interval is now at least 400 us, the rate of that disk without overlap. A device that is faster than that is therefore not overlapped.

The corrected policy has unit tests with these figures, and was not timed. By arithmetic, its gain on the parallel device is 20% of an entry's time in the WAL instead of 24%.
