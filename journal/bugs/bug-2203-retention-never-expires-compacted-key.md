# Bug 2203: with `compact,delete`, a key can outlive `retention.ms`

- **Found by** an independent test of 1.6.0.
- **Symptom:** a record was served at five times `retention.ms`.
- **Cause:** beyond 256 spans, the smallest neighbours merged, and the result has the later time.
  Compaction keeps the first span the smallest, so it absorbed its successors for ever. Without compaction, the spans of a quiet period merged in the same way.
- **Fix:** from format 9, the cost of a pair is its share of the size plus its share of the time. A merged span then has at most 1.6% of either.
  Below that format the old rule stays, because a replica of 1.6.0 must derive the same state.
- **Tests:** `CompactionTest.ExpiresAnOldKeyAfterManyPasses`, and `RetentionSpans.CoverASmallShareOfTheTime` for both formats.
- **Cost:** it needs `upgrade finalize`. A span that had merged before then stops growing, and expires with its last record.
- **Rejected by reasoning:** the primary could stop starting spans at the limit, but the same flag starts segments, and a pass
  frees only whole ones. Merging by time alone would put a whole burst into one span, which `retention.bytes` and lookups by time must then search.
