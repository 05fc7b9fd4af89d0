# Bug 4214: 100,000 aborts stop all transactions of a partition

Fixed for compacted topics, and open for the others, which wait for their retention.

- **Found by** an independent test: a listener that rolled back in a loop reached the limit, and every producer then got `POLICY_VIOLATION` there. No pass of a compacted table of 48 MiB started, and the status was healthy.
- **Cause:** The partition keeps at most `kMaxAbortedRangeCount` ranges. The schedule of passes counted only bytes, and the refusal stopped the appends that could reach the dirty ratio.
- **Fix for compacted topics:** A pass is due once the list is half full. `min.compaction.lag.ms` and an open transaction still hold it back.
- **Proposed fix:** Store the ranges of closed segments beside those segments, and drop the limit. That needs a format.
- **Test:** `CompactedTransaction.PassStartsBeforeTheAbortedRangesReachTheirLimit`, and the expected failure `AbortsBlockNoTransactionWithoutCompaction`.
