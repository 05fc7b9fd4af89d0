# Bug 2237: a second `topic undelete` made a consumer replay a topic that a mirror had copied anew

- **Found by** an independent test of the fix of bug 2231. Release 1.6.0 has it too.
- **Symptom:** A mirror created a topic after a purge of its name. After two undeletes without an append between them, a librdkafka 2.14 consumer at offset 20 read offsets 0 to 19.
- **Cause:** Such a topic has no `min_record_epoch`, and its node has seen an earlier topic of that name. `is_foreign_epoch` therefore took an empty epoch for that of another topic.
- **Fix:** That rule concerns epochs above the log's first, which only a topic can have used that had the name while this one was deleted. It now applies only if the metadata marks such a topic, or the node has seen one with a higher ID.
- **Rejected, by reasoning:** A `min_record_epoch` for the copy would refuse the epochs that its consumers have from the source.
- **Cost:** None.
- **Test:** `test_second_undelete_truncates_nothing`.
