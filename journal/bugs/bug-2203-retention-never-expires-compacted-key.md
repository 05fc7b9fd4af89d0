# Bug 2203: with `compact,delete`, a key can outlive `retention.ms` (open)

- **Found by** an independent test of 1.6.0.
- **Symptom:** a record was served at five times `retention.ms`.
- **Cause:** beyond 256 spans, `merge_smallest_spans` merges the smallest neighbours, and the result has the later time.
  Compaction keeps the first span the smallest, so it absorbs its successors for ever.
- **Fix:** none yet, because applying an append would derive another state than on 1.6.0. From the next format,
  `merge_smallest_spans` should choose the pair that covers the least time, and never the first span.
- **Test:** `CompactionTest.ExpiresAnOldKeyAfterManyPasses`, an expected failure.
- **Rejected by reasoning:** the primary could stop starting spans at the limit, but the same flag starts segments, and a pass
  frees only whole ones.
