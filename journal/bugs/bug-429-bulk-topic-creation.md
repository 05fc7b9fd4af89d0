# Bug 429: one large CreateTopics deposes each control primary

- **Found by** an independent test.
- **Symptom:** 2,000 topics in one request caused 12 to 20 control failovers and over 21,000 view changes.
- **Cause:** all changes were submitted at once. The primary ran them without a pause and fell silent, and its successor got the same
  backlog.
- **Fix:** `ChangeQueue` keeps at most 20 changes of a request in flight, and fewer if they place many partitions. It serves all five
  requests that change topics or settings. The bound is for each request, so many connections can still add up.
- **Test:** `tests/process/topics/test_bulk_topic_creation.py`.
- **Cost:** after one change times out, those not yet submitted get REQUEST_TIMED_OUT without an attempt.
