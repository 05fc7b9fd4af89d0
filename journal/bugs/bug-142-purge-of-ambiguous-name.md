# Bug 142: a purge destroys every deleted topic of a name

- **Found by** an independent test.
- **Symptom:** `topic.delete` with `purge` and the ID of the newer of two deleted topics described that one, and purged both.
- **Cause:** `delete_topic` checked and reported the newest topic of the name, and purged all.
- **Fix:** `topic_id` selects the topic. Without it, a name that an older restorable topic also had is refused.
- **Test:** `tests/process/topics/test_purge_of_ambiguous_name.py`.
- **Cost:** several deleted topics are purged one at a time, by their `@deleted` names.
