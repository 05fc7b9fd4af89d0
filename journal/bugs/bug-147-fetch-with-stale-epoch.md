# Bug 147: A librdkafka consumer skips records after a change of primary

- **Found by** an independent test.
- **Symptom:** With librdkafka 2.14.1 and 2.16.0, an application that was behind its prefetch missed 6 to 58 stored records while
  nodes paused in turn, and committed beyond them.
- **Cause:** A Fetch that named epoch e got batches of epoch e+1. librdkafka was meanwhile asking for the end of e, compared the
  answer with its advanced position, and saw a truncation. Its seek discarded the prefetched records.
- **Fix:** A response ends before the first batch of a later epoch. If that leaves none, the partition gets `FENCED_LEADER_EPOCH`
  with a leader hint. Rewriting the batches' epochs was rejected by reasoning: the position would still pass the end of e.
- **Test:** `tests/process/consumers/test_fetch_with_stale_epoch.py`. The test's load read 1,088,341 records through 45 pauses with no
  gap or repetition.
- **Cost:** After each change of primary, also in a roll, a consumer that sends epochs refreshes its metadata and backs off once, as
  with Kafka. That delay was not measured.
