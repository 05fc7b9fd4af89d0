# Bug 538: the mirror timed out beside a source that cannot create its coordinators

- **Found by** an independent test.
- **Symptom:** the source had no `__consumer_offsets` and no control quorum. The mirror reported timeouts, also with `--skip-groups`, and took 8 to 21 s for 100 records instead of 1 to 5 s.
- **Cause (by reading):** since the fix of [bug 499](bug-499-mirror-coordinator-error.md), librdkafka repeats FindCoordinator. The source holds each for 5 s, and the mirror's other requests wait behind it.
- **Fix:** the clients for records and offsets have no `group.id`. If librdkafka has to read commits, it gets a client of its own.
- **Test:** `test_records_need_no_coordinator` in `tests/process/mirror/test_mirror_groups.py`.
