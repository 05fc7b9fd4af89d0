# Bug 4221: the mirror never resumed once the source had compacted its last copied record

- **Found by** an independent test of 1.6.0.
- **Symptom:** Every start failed with `has to be identified again`, and copied no topic.
- **Cause:** A partition was identified by its stored anchor, and the check after the refresh of the topic ID compared its new anchor, which was gone. The error had no topic.
- **Fix:** That check compares the records that have identified the topic, and only if the ID changes. Its error names the topic. A source without IDs is identified by a comparison.
- **Cost:** None with epochs. Without them, the partition is read once on both sides.
- **Test:** `test_resumes_after_the_last_copied_record_is_removed`.
