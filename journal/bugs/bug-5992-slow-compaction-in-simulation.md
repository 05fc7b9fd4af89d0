# Bug 5992: simulator seeds that report `no progress: group=... is not compacted`

Five of the seeds 5,000,000 to 5,074,999 failed so. The last section has the only correction.

## Four outlast the timeout of 90 s

With 2,500 s before the check, each completes without a failed pass, and passes every later check.

| Seed | End offset | Range file | Segment | Slowest first pass | With reads of at most one range file |
|---|---|---|---|---|---|
| 5018223 | 5,313 | 1 KiB | 1 MiB | 103 s | 81 s |
| 5036793 | 3,754 | 1 KiB | 4 KiB | 541 s | 63 s |
| 5058423 | 2,805 | 8 KiB | 4 KiB | 107 s | 17 s |
| 5072403 | 1,710 | 1 KiB | 1 MiB | 36 s | 33 s |

- **Causes:** each range file is synced and committed in turn, and the pass for the tombstones first waits as long as the previous pass took.
  `CompactionPass::read_batches` also reads 1 MiB for a unit of any size, which with tiny segments is most of the log.
  Outside the simulator, a unit of the segments has 512 KiB or more, unless it is the last.
- **Possible improvement:** limit that read to the unit's size.

## One is an error of the checker

In seed 5044303, `repeat_admin_call` sends `cleanup.policy=delete` twice. The first call succeeds, and the second takes effect 9 ms after the later
`cleanup.policy=compact,delete`. The topic is then rightly not compacted. `set_cleanup_policy` should wait for all of its calls.

## Later seeds, up to 5,129,999

| Seeds | Finding |
|---|---|
| 5083528, 5084458, 5090418, 5105618 | Slow, as above: first passes of 74 to 195 s |
| 5117238, 5126178 | They complete within 90 s if the checker does not read meanwhile. The cause is not traced. |
| 5129188 | The last call that returns sets `cleanup.policy=delete`, as in 5044303 |
| 5112678, 5126083 | The checker's consumer of a compacted topic does not reach the end, because its Fetch requests time out after 1 s. The cause is not traced. |

## Seed 7002648, and the size of a read

On `611850a8` its only pass freed one segment in about 10 s, for the reason above: each unit of a few hundred bytes read the whole log.
A read for a unit is now limited to the unit's size. That seed passes, as do 5036793, 5112678, 5117238, 5126083 and 5126178, but other changes
have moved the histories of those five since they failed. The error of the checker remains.
