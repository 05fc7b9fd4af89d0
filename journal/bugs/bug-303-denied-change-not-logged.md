# Bug 303: denied changes are not logged

- **Found by** an independent test.
- **Symptom:** a denied admin request or automatic creation left no line, and an OffsetDelete for a denied topic only `result=ok`.
- **Cause:** each path returned before its log call.
- **Fix:** each logs the denial with its user and subject. `LogLimiter` bounds the lines of both ports. An OffsetDelete keeps its line for
  the group, beside one for each denied topic.
- **Test:** `tests/process/security/test_denied_change_not_logged.py`.
- **Cost:** denials beyond 10 a second are not logged.
