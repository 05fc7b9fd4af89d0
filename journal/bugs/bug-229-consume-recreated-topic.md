# Bug 229: `consume --follow` continues a recreated topic at the old offset

- **Found by** an independent test.
- **Symptom:** 10,000 of 15,000 records were omitted without an error.
- **Cause:** the command fetches by name, and never compared the topic's ID.
- **Fix:** after each Fetch it asks the same broker for the ID, and fails if that has changed.
- **Test:** `tests/process/consumers/test_consume_recreated_topic.py`.
- **Cost:** one Metadata request for each Fetch.
