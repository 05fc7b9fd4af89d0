# Bug 1941: a copy exceeds retention.bytes

The mirror builds new batches of up to 128 KiB with one codec, and copies the source's `retention.bytes`. Where the source's batches
compress better, the target's retention deletes records after the mirror has exited with 0. The records here were very repetitive:

| Source | Records in the source | In the target |
|---|---|---|
| zstd, with gzip in the first and last batch, so the mirror chose gzip | 3,002 | 168 |
| zstd only, in batches of 1 MB | 102 | 27 |
| lz4, zstd and snappy, with random words and a limit of 110% of the size | 32,000 | 32,000 |

The first guess was that sampling the codec at more offsets would fix it. The second row, meant as its control, refutes that.

It stays open, and no fix was tried. Copying the source's batches unchanged needs a reader other than librdkafka. Comparing the start
offsets before the exit misses retention that runs later, and would fail a standby that has a lower limit on purpose.
