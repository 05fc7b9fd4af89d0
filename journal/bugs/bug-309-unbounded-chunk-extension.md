# Bug 309: the admin port buffers a chunk extension of any size

- **Found by** an independent test.
- **Symptom:** one connection without a certificate sent a chunk size line of 1 GiB, and the node's memory grew by as much.
- **Cause:** `body_limit` counts decoded data only, and the read buffer had no maximum size.
- **Fix:** the buffer limit of [bug 308](bug-308-http-trailer-aborts-node.md).
- **Test:** `test_endless_chunk_extension_is_refused` in `tests/process/security/test_admin_request_limits.py`.
- **Cost:** a chunk extension above 32 KiB is refused.
