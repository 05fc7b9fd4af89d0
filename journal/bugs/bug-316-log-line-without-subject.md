# Bug 316: log lines lack their subject

- **Found by** an independent test.
- **Symptom:** a long `topic.create` was logged without its name, a denied deletion by ID with `topic=""`, and a change during `node
  upgrade` got no response.
- **Cause:** the sorted arguments were cut as a whole, and only names were logged. The last item has the cause of bug 310.
- **Fix:** each argument is shortened by itself, and a deletion by ID logs the ID.
- **Test:** `tests/process/security/test_log_line_without_subject.py`.
- **Cost:** none.
