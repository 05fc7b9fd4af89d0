# Bug 538: the mirror times out beside a source that cannot create its coordinators (open)

- **Found by** the `removals` tester.
- **Symptom:** the source had no `__consumer_offsets` and no control quorum. The mirror reported timeouts, also with `--skip-groups`, and took 8 to 21 s for 100 records instead of 1 to 5 s.
- **Cause (by reading):** since the fix of [bug 499](bug-499-mirror-coordinator-error.md), librdkafka repeats FindCoordinator. The source holds each for 5 s, and the mirror's other requests wait behind it.
- **No fix was tried.** That of bug 499 stays, because the crash was worse. Only a separate client for commits needs the `group.id`.
- **Test:** none.
