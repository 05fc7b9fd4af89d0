# Bug 499: a coordinator error of OffsetFetch ended the mirror with SIGSEGV

- **Found by** an independent test.
- **Symptom:** The source answered one OffsetFetch with `NOT_COORDINATOR` or `COORDINATOR_NOT_AVAILABLE` for the whole response, and the mirror
  died without a message, with librdkafka 2.0.2 and 2.16. A vrlog source answers so when a coordinator partition has no primary for `request_hold_timeout`.
- **Cause:** librdkafka then asks the handle's consumer group to find its coordinator again. The source client had no `group.id`, so that pointer was null.
- **Fix:** The client that fetches commits has the `group.id` `vrlog-mirror`. It never subscribes or commits, so the source gets no such group,
  and its user needs no right on it.
- **Test:** `tests/process/mirror/test_mirror_coordinator_error.py`. In `test_uses_tls_and_sasl_on_both_sides`, the source's user has no right on that group.
- **Cost:** FindCoordinator requests and one more connection to the source, also with `--skip-groups`, because a failback reads the source's stored progress.
  Like any consumer's, the first request creates `__consumer_offsets` in a source that lacks it. A source can log each denied request.
