# Bug 505: CreateTopics accepts a setting that is named twice

- **Found by** an independent test.
- **Symptom:** `retention.ms=-1` and `retention.ms=1000` created the topic with 1000.
- **Cause:** only the requests that alter settings had the check.
- **Fix:** CreateTopics gives the same refusal.
- **Test:** `tests/process/topics/test_repeated_topic_setting.py`.
- **Cost:** none.
