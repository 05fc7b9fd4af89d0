# Bug 308: one HTTP request without a certificate aborts a node

- **Found by** an independent test.
- **Symptom:** a chunked `GET /health/live` with a trailer field of 70,000 bytes ended the node with `std::length_error`.
- **Cause:** Beast 1.81 applies `header_limit` only to the header, and throws from the read handler on a field above 65,535 bytes.
- **Fix:** Beast parses a trailer only once all of it is buffered, so the buffers of the server and the client hold at most 32 KiB.
  Refusing `Transfer-Encoding` would have broken clients that stream a body.
- **Test:** `test_node_survives_large_trailer` in `tests/process/security/test_admin_request_limits.py`.
- **Cost:** a trailer above 32 KiB is refused.
