# The append path of 1.6 against 1.5.0

Commit `364432b2` against release 1.5.0 (`f27beb82`). The append p99 with 100 tailing consumers
fell from 16.9 to 2.5 ms. Of the measured targets, only the limit on CPU is met.

## Method

- An otherwise idle virtual machine with 32 AMD EPYC cores and 128 GiB, on a shared host.
- Three runs of each commit, alternating. Each cell is the median and the range.
- The suite and the load generator of `364432b2` drove each commit's release build:

  ```sh
  PYTHONPATH=bench:tests python3 -m suite --cases CASE --repeats 1 --duration 5 \
      --nats-server none --vrlog vrlog=BINARY
  ```

- The roofline was measured directly before `latency` and `batched`. It was skipped for the other
  cases, which do not use it.
- Each measurement lasts 5 s, with the cases' default keys. The targets are defined for at least
  30 s with skewed keys, so these figures are provisional. Every load passed the generator's check.
- The host was noisy. The virtual CPUs waited for it 10, 23 and 20 s in the runs of 1.5.0, and 9, 42
  and 0.5 s in those of `364432b2`; a run took about 155 s. The second run of `364432b2` has its
  highest append latencies in `latency` and `roll`, with a roofline p99 of 3.25 ms against 0.70 to
  1.02 ms in the other five. No run is excluded.

## Figures

| Case | Figure | 1.5.0 | `364432b2` |
|---|---|---|---|
| `latency` | p50, ms | 1.57 (1.10 to 1.85) | 0.959 (0.927 to 2.46) |
| | p99, ms | 3.23 (1.89 to 5.38) | 1.57 (1.50 to 7.29) |
| | Roofline p50, ms | 0.491 (0.424 to 0.546) | 0.460 (0.423 to 0.609) |
| | Roofline p99, ms | 0.820 (0.702 to 1.02) | 0.807 (0.721 to 3.25) |
| | p50 / roofline | 2.87 (2.60 to 3.78) | 2.27 (2.01 to 4.04) |
| | p99 / roofline | 3.18 (2.69 to 6.55) | 2.17 (1.86 to 2.24) |
| | Consumer p99 / append p99 | 1.55 (1.54 to 1.71) | 1.26 (1.22 to 1.26) |
| | CPU per append, µs | 248 (244 to 263) | 266 (242 to 271) |
| | Generator lateness p99, ms | 0.387 (0.159 to 0.791) | 0.155 (0.151 to 1.66) |
| `roll` | Errors and retries | 0 | 0 |
| | Steady p99, ms | 7.87 (3.46 to 17.9) | 3.81 (2.30 to 10.9) |
| | p99 / steady p99 | 1.15 (0.793 to 1.26) | 1.38 (1.31 to 1.46) |
| | p99, ms (product of the two rows above) | 9.1 (4.4 to 14.2) | 5.6 (3.2 to 14.3) |
| | p99.9, ms | 17.2 (7.62 to 22.3) | 8.13 (5.82 to 20.2) |
| | Consumer p99 / steady p99 | 1.15 (0.807 to 1.25) | 1.34 (1.28 to 1.41) |
| | Consumer p99.9, ms | 18.9 (10.4 to 27.1) | 8.96 (6.40 to 21.0) |
| | Longest stall, ms | 24.1 (14.5 to 27.9) | 11.6 (11.3 to 27.4) |
| | Longest consumer stall, ms | 16.9 (11.3 to 22.8) | 8.32 (7.62 to 17.7) |
| | Longest steady stall, ms | 19.7 (7.87 to 34.3) | 11.4 (5.05 to 18.9) |
| `batched` | Million appends/s | 3.16 (2.75 to 3.18) | 3.06 (3.03 to 3.30) |
| | Disk bandwidth, MB/s | 1,851 (1,531 to 1,862) | 1,786 (1,685 to 1,954) |
| | % of disk bandwidth | 51.3 (51.2 to 53.9) | 51.3 (50.6 to 54.0) |
| | p99, ms | 28.9 (28.4 to 34.3) | 27.9 (26.9 to 28.9) |
| `fan-out` | 1 consumer: p50, ms | 1.57 (1.23 to 1.66) | 0.911 (0.847 to 1.05) |
| | 1: p99, ms | 2.56 (1.98 to 4.54) | 1.52 (1.49 to 1.63) |
| | 1: consumer p99, ms | 4.42 (3.46 to 6.97) | 1.82 (1.81 to 2.05) |
| | 1: busy cores | 1.92 (1.89 to 2.01) | 1.96 (1.91 to 2.13) |
| | 10 consumers: p50, ms | 1.87 (1.52 to 2.37) | 1.07 (1.04 to 1.33) |
| | 10: p99, ms | 2.81 (2.53 to 5.50) | 1.87 (1.76 to 2.11) |
| | 10: consumer p99, ms | 4.93 (4.22 to 8.32) | 2.85 (2.65 to 3.33) |
| | 10: busy cores | 2.91 (2.83 to 3.18) | 3.63 (3.44 to 4.03) |
| | 100 consumers: p50, ms | 9.09 (6.01 to 12.7) | 1.39 (1.23 to 1.53) |
| | 100: p99, ms | 16.9 (12.0 to 24.8) | 2.50 (2.11 to 2.65) |
| | 100: consumer p99, ms | 32.8 (23.3 to 45.6) | 17.7 (16.9 to 18.4) |
| | 100: busy cores | 4.61 (4.37 to 4.64) | 5.08 (5.05 to 5.22) |
| | p99 with 100 / p99 with 1 | 6.07 (5.47 to 6.60) | 1.63 (1.39 to 1.68) |
| | Peak resident MiB | 71.9 (71.8 to 73.1) | 70.9 (70.6 to 71.0) |
| `core-counts` | 2 cores: million appends/s | 4.88 (4.81 to 5.12) | 4.72 (4.65 to 4.94) |
| | 4 cores: million appends/s | 6.08 (5.76 to 6.80) | 7.49 (6.67 to 8.28) |
| | 8 cores: million appends/s | 5.97 (3.78 to 6.46) | 7.98 (7.10 to 8.79) |
| | 2 cores: busy cores | 1.69 (1.68 to 1.69) | 1.75 (1.70 to 1.75) |
| | 4 cores: busy cores | 2.56 (2.55 to 2.58) | 3.20 (3.18 to 3.26) |
| | 8 cores: busy cores | 2.74 (2.03 to 2.80) | 4.27 (3.94 to 4.31) |
| | 8 cores / 2 cores | 1.24 (0.739 to 1.32) | 1.69 (1.44 to 1.89) |

## Targets

| Figure | Target | Median | Result |
|---|---|---|---|
| p50 / roofline | 1.5 | 2.27 | Missed; the ranges overlap |
| p99 / roofline | 1.5 | 2.17 | Missed; better than 1.5.0 in every run |
| Consumer p99 / append p99 | 1.1 | 1.26 | Missed; better in every run |
| Append p99 with 100 consumers / with 1 | 1.5 | 1.63 | Missed; better in every run |
| Batches with 8 cores / with 2 | 3.2 | 1.69 | Missed; better in every run |
| `batched`, % of disk bandwidth | 75 | 51.3 | Missed; unchanged |
| CPU per append | At most +15% | +7% | Met |
| The roll's p99 and p99.9 | Lower than 1.5.0 | 5.6 and 8.13 ms | Not established: the medians are lower, but within the ranges of 1.5.0 |
| `single` and `four-cores`, % of the socket roofline | 45 | | Not measured |
| `batched` / Kafka 4.4 without fsync | 1.4 | | Not measured |
