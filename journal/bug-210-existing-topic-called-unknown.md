# Bug 210: a node with old metadata calls an existing topic unknown

- **Found by** an earlier check, and reproduced by the `stock` tester.
- **Symptom:** A node that was cut off answered Produce, Fetch, ListOffsets, OffsetCommit and admin requests with
  `UNKNOWN_TOPIC_OR_PARTITION`.
- **Cause:** Only Metadata and OffsetFetch asked whether the metadata was current.
- **Fix:** `TopicAccess::deny_existence`, through which each lookup of a topic or partition passes, gives the retriable error of
  the request instead.
- **Test:** `tests/regressions/test_210_existing_topic_unknown.py`.
- **Cost:** None known.
- **What remains:** Produce and Fetch do not wait for the control group, so they can get the retriable
  `UNKNOWN_TOPIC_OR_PARTITION` during the 2 s in which a node has not noticed that it is cut off.
