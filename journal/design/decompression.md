# Where batches are decompressed

## Problem

Validation decompresses every batch, and a lookup by time decompresses one. Both ran on the event loop.
A gzip batch of 31 kB expands to 31 MiB, so one request could stop a shard for longer than `failure_timeout`.

## Options

1. **A lower limit on the size or the ratio.** Not built: it refuses valid batches, and many small ones add up.
2. **Every compressed batch on a worker thread.** Not built: producers of small batches would wait behind the
   large batches of others.
3. **Small batches on the loop, within a budget, and the others on workers** (chosen). An iteration decompresses
   up to 32 batches of at most 4 KiB that expand to at most 32 KiB. Each loop has up to two workers, which
   alternate between requests after each batch. A connection dispatches nothing while its request waits, so
   order is unchanged, and a takeover passes that request on as unanswered.

## Measurements

One client repeats a request of 20 such batches for 7 s, beside 2,000 appends/s to another topic on three nodes.
Each row is one run of 10 s, at a load average of about 90 on 32 vCPUs.

| | Other topic's p99 | Its longest stall | View changes in one node's log |
|---|---|---|---|
| On the loop | 410 ms | 573 ms | 5 |
| On workers | 28 ms | 35 ms | 0 |

The throughput of ordinary compressed traffic was not measured.

The first version failed the test under a memory cap: an output buffer that doubles takes three times the limit,
and there were now two at once. Beyond 2 MiB it reserves the limit once.
