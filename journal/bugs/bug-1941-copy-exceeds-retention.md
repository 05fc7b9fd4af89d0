# Bug 1941: a copy exceeds retention.bytes

The mirror builds new batches of up to 128 KiB with one codec, and copies the source's `retention.bytes`. Where the source's batches
compress better, the target's retention deletes records after the mirror has exited with 0. The records here were very repetitive:

| Source | Records in the source | In the target |
|---|---|---|
| zstd, with gzip in the first and last batch, so the mirror chose gzip | 3,002 | 168 |
| zstd only, in batches of 1 MB | 102 | 27 |
| lz4, zstd and snappy, with random words and a limit of 110% of the size | 32,000 | 32,000 |

The first guess was that sampling the codec at more offsets would fix it. The second row, meant as its control, refutes that.

## Fix

`RetentionGuard` counts, for each partition, the bytes of the target's batches whose records the source retains. Before an append or a
lower limit would exceed `retention.bytes`, it raises a copied limit to 125% of that count, or fails for one of `--config`. It does not
depend on why the copy is larger: codec, batch size, the header of `--renumber`, or a source that retains more than its limit.

A process reads the existing copy once to count it; that cost was not measured. Appends do not wait until each node has applied a raised
limit, so a primary that gets the change later than the append and its next retention tick could still use the old one. No test showed that.

## Rejected options

None of these was built. The partition's total size needs no read, but includes records that the source has deleted, so each restart
would raise the limit again. No limit until the promotion lets a standby grow without bound.

Copying the source's batches unchanged needs a reader other than librdkafka. Comparing the start
offsets before the exit misses retention that runs later, and would fail a standby that has a lower limit on purpose.
