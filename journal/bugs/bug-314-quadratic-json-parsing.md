# Bug 314: one JSON body blocks the admin port

- **Found by** an independent test.
- **Symptom:** a body of 340,000 empty objects stopped all admin requests and `/health/live` for 24 to 31 s.
- **Cause:** the depth limit was a parser callback. With one, nlohmann's parser scans the parent array after every object.
- **Fix:** the body is parsed without a callback, and its depth is checked afterwards, with a recursion that the limit bounds.
- **Test:** `test_largest_json_body_is_answered_within_request_timeout` in `tests/process/security/test_admin_request_limits.py`.
- **Cost:** a body that is too deep is parsed whole before it is refused, one body at a time.
