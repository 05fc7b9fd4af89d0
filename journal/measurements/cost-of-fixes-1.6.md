# The cost of the fixes in 1.6.0

Release 1.5.0 (`f27beb82`) against `443f251c`, on 2027-01-10. CPU for each append rose by 1%. The median p99.9 of a
roll rose from 8.4 to 10.1 ms, which misses its target of 10 ms. No cause was investigated.

## Method

Each commit had its own checkout on a 32-vCPU AMD EPYC guest that ran nothing else, and was built first:

```sh
make build
cmake --build build/release --target vrlog-bench-rdkafka
scripts/install_packages.sh scripts/packages-bench.txt
```

This command then ran three times in each checkout, alternately, starting with 1.5.0. No run was discarded.

```sh
make bench BENCH_ARGS="--cases latency batched roll sigkill --repeats 1 --duration 5 --nats-server none"
```

[Benchmarking](../../docs/reference/benchmarking.md) describes the cases. All six runs passed the history check, and no
roll had an error or a retry. Two rows are derived from `build/bench/results.json`: the consumer's p99 is the append p99
plus the reported difference, and the roll's p99 is the steady p99 times the reported ratio.

## Results

Figures are the median and range of three runs. The last column compares the median of `443f251c` with the range of 1.5.0.

| Case | Figure | 1.5.0 | `443f251c` | Outside the range |
|---|---|---|---|---|
| `latency` | Append p50, ms | 1.22 (1.22-1.34) | 1.31 (1.30-1.38) | No |
| | Append p99, ms | 2.00 (1.98-2.21) | 2.08 (2.08-2.21) | No |
| | Append p50 / roofline | 2.75 (2.65-3.14) | 3.41 (3.09-3.51) | Yes, worse |
| | Append p99 / roofline | 2.66 (2.63-3.02) | 3.18 (2.76-3.24) | Yes, worse |
| | Consumer p99, ms | 3.42 (3.36-3.78) | 3.68 (3.65-3.84) | No |
| | Consumer p99 minus append p99, ms | 1.44 (1.36-1.57) | 1.60 (1.57-1.63) | Yes, worse |
| | CPU for each append, us | 251 (249-251) | 254 (254-257) | Yes, worse |
| `batched` | Appends, millions/s | 3.418 (3.206-3.477) | 3.482 (3.068-3.517) | Yes, 0.1% above the best run |
| | Append p99, ms | 28.4 (25.3-30.7) | 32.0 (30.5-54.3) | Yes, worse |
| `roll` | Append p99, ms | 4.8 (4.7-5.2) | 4.9 (3.5-5.7) | No |
| | Append p99.9, ms | 8.4 (7.7-8.7) | 10.1 (7.4-11.9) | Yes, worse |
| | Longest append stall, ms | 13.2 (11.9-13.4) | 15.1 (12.2-18.9) | Yes, worse |
| | Consumer p99.9, ms | 10.5 (10.5-11.4) | 12.3 (9.6-14.9) | Yes, worse |
| | Longest consumer stall, ms | 12.3 (10.2-12.5) | 13.8 (12.8-19.7) | Yes, worse |
| `sigkill` | Longest append stall, ms | 120 (119-124) | 121 (116-123) | No |
| | Longest consumer stall, ms | 95 (93-96) | 98 (96-137) | Yes, worse |
| | Errors and retries | 97 (94-99) | 98 (92-103) | No |
| Roofline | Durable write p50, ms | 0.226 (0.224-0.241) | 0.224 (0.220-0.241) | No |
| | Loopback round trip p50, ms | 0.109 (0.101-0.109) | 0.086 (0.078-0.092) | Yes, lower |

## Limits

- Three runs with `--duration 5` give narrow ranges. The loopback round trip does not involve vrlog, and it too is outside
  the range. Its lower value raises the ratios to the roofline.
- The range of `443f251c` contains the whole range of 1.5.0 for the batched rate and for the roll's p99 and p99.9.
- Each roll is to a copy of the same binary. A roll from 1.5.0 to 1.6.0 was not measured.
