# Bug 476: a mirror with a backlog stalls on a target with a low `max_request_size`

- **Found by** an independent test.
- **Symptom:** a target of the small profile closed the connection after each request of 14 MB, and the mirror repeated it until `--timeout`.
- **Cause:** the sizes of a request assumed the default limit.
- **Fix:** each session reads `socket.request.max.bytes` from the target's leaders, and fits its requests to the lowest. A record above it is a final error.
- **Rejected:** to shrink the request after a closed connection, which a crash causes too.
- **Test:** `tests/process/mirror/test_mirror_request_size.py`.
- **Cost:** one DescribeConfigs for each leader and session. A change to a leader with a lower limit costs one `--timeout`.
- **Second fix:** an independent test found that a record whose batch fits, but whose request does not, was still repeated. The check now counts the request's fields.
