# Bug 154: clients of a recreated topic fail after `topic undelete` of the original

- **Found by** an independent test.
- **Symptom:** A Java consumer skipped 2,000 restored records without an error. An idempotent producer got
  `OUT_OF_ORDER_SEQUENCE_NUMBER`, which is fatal in librdkafka.
- **Cause:** The restored log had the epochs 1 and 201. It took the recreated topic's epoch 101 for its own, so the consumer kept a
  position in the other log. The producer's missing sequences were in the other log too.
- **Fix:** An epoch below the topic's minimum that is more than 50 above the log's previous one ends at the start of the log. A Fetch
  with any epoch below that minimum gets no records, so the client validates first. The answer -1 was rejected from the clients'
  source: `auto.offset.reset=latest` would skip records. If another topic has had the name, a producer whose last batch precedes
  the undelete continues after the 30 s that an unknown producer waits. No format changes.
- **Test:** `tests/process/topics/test_undelete_after_recreation.py` and `UndeletedTopic.*`.
- **Cost:** Such a consumer reads the whole restored topic again, as does one whose position is behind more than 50 empty epochs at
  an undelete. The producer stalls for 30 s; the 250 ms of a new topic would widen bug 205.
- **Limits:** A client that sends no leader epochs does not show which topic its offset belongs to. That is [bug 256](bug-256-consumer-without-epochs-in-recreated-topic.md).

## Below format 4

- **Cause:** Both topics start at epoch 1, and keep those epochs after a finalize.
- **Fix:** The deletion of a topic marks the restorable topics of its name. Their undelete is refused below format 7
  without `--force`, and from format 7 uses the mechanism of [bug 255](bug-255-undelete-under-a-used-name.md). That applies to every replaced topic.
  The first fix remains for a forced undelete and a control primary of 1.4.0.
- **Test:** `test_undelete_below_format_4_is_refused_until_finalize`.
- **Cost:** The operator finalizes, or stops the clients of that name.

## The other topic was purged before the primary booted

- **Cause:** Only the memory of a process recorded that two topics had shared a name, so a later primary refused the producer's gap.
- **Fix:** The deletion of a topic marks the restorable topics of its name, in a hidden setting that every format can hold. A control primary of 1.4.0 sets no mark.
- **Test:** `TopicDeletionTest.ProducerContinuesAfterItsOtherTopicWasPurgedAndThePrimaryHasRestarted`.
