# Bug 510: documents state speeds that the code does not reach

- **Found by** a comparison of the documents with the journal's measurements.
- **Symptom:** docs/operating/quotas.md stated a queueing delay below 6 ms, and docs/operating/slow-nodes.md a move in "a few seconds".
- **Cause:** Both gave the design's target as its result.
- **Fix:** They now give the figures of [fair-scheduling.md](../design/fair-scheduling.md) and [slow-nodes.md](../design/slow-nodes.md), with the cost to heavy producers.
  docs/reference/performance.md names the slower single partition, and docs/operating/operations.md the compression that its sizing assumes. The code is no faster, and nothing was measured again.
- **Test:** None, as only documents changed.
