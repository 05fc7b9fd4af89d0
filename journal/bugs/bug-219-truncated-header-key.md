# Bug 219: the mirror truncates a header key at U+0000

- **Found by** an independent test.
- **Symptom:** the key `trace\0id` became `trace`, with status 0.
- **Cause:** `rd_kafka_header_get_all` reports no size of the key.
- **Fix:** `rd_kafka_header_get` compares the stored size, so it does not find a truncated key. The mirror then refuses the record. Copying
  it would need librdkafka's private layout, or a second client for the source.
- **Test:** `test_refuses_header_key_that_it_cannot_read` in `tests/process/mirror/test_mirror_progress.py`.
- **Cost:** such a record stops the mirror.
