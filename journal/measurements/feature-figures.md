# Single records, transactions and compaction at `7dbab6aa`

Three runs on an otherwise idle virtual machine with 32 AMD EPYC cores and 128 GiB, on a shared host.
No other commit was measured.

```sh
PYTHONPATH=bench:tests python3 -m suite --cases CASE --repeats 1 --duration 5 --nats-server none
```

The roofline was measured only for `single`; the other cases do not use it. The host was noisy: the
virtual CPUs waited for it 45, 175 and 52 s in runs of about 280 s. No run is excluded.

| Case | Figure | Median (range) | Target |
|---|---|---|---|
| `single` | Open loop, p99 <= 10 ms: appends/s | 105,642 (94,957 to 128,617) | |
| | The same, % of the socket roofline | 14.3 (10.8 to 18.1) | 45: missed |
| | Kernel time of a receive and a send, µs | 6.7 (6.1 to 11.4) | |
| | 1 in flight: appends/s | 110,421 (103,521 to 149,576) | |
| | 1 in flight: p99, ms | 6.14 (4.80 to 6.40) | |
| | 1 in flight: busy cores | 5.29 (5.28 to 5.36) | |
| | 5 in flight: appends/s | 211,521 (202,108 to 256,960) | |
| | 5 in flight: p99, ms | 14.2 (11.9 to 14.7) | |
| | 5 in flight: busy cores | 5.38 (5.32 to 5.39) | |
| `transactions` | Append p50, ms | 0.840 (0.639 to 0.939) | |
| | Cycle p50, ms | 3.54 (3.51 to 5.35) | |
| | Cycle p99, ms | 5.70 (4.93 to 8.09) | |
| | Cycle p50 / append p50 | 5.53 (4.18 to 5.69) | At most 6: met |
| | 24 producers: transactions/s | 3,377 (1,675 to 3,409) | |
| `compaction` | 100 B values: MB/s for each core | 97.1 (77.8 to 104) | 200: missed |
| | 1,000 B values: MB/s for each core | 161 (149 to 189) | 200: missed |

In the second run of `single`, 158,429 appends/s had a p99 of 10.1 ms, but the three lower rates that
followed had 54 to 133 ms, so its result may understate the capacity.

`pod-roll` has no figures. All three runs reached a timeout of 100 s before the first value, `roll, s`,
which is recorded when the third node is ready again. The cause is unknown: the logs were not kept.
