# Bug 2204: a `read_committed` consumer of a compacted topic skipped committed records

- **Found by:** two independent tests.
- **Symptom:** With `fetch.min.bytes` above 1, overlapping transactions and a leader that paused for 4 s, librdkafka 2.0.2 got two of three committed records, and no error.
- **Cause:** One response joined several reads. The first ended at the last stable offset, inside an aborted transaction. A compaction removed the abort marker before
  the second. No marker then ended the response's entry, so the client discarded that producer's later batches.
- **Fix:** A read that leaves an aborted transaction without its marker is the last of its response. Each read's entries are therefore complete by themselves.
- **Rejected:** Continuing while the next read lists the same range. It saves only one early response, and keeps state across reads.
- **Test:** `Transactions.CompactionBetweenTheReadsOfAFetchHidesNoCommittedRecord`.
- **Cost:** Such a response can be smaller than `fetch.min.bytes` before `fetch.max.wait.ms` has passed.
