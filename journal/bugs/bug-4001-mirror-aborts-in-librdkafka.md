# Bug 4001: a following mirror aborts inside librdkafka when source nodes fail (open for some sources)

- **Found by** the `clients` tester.
- **Symptom:** SIGABRT with `rd_kafka_enq_once_del_source_return: Assertion 'eonce->refcnt > 0' failed`, with librdkafka 2.0.2 and 2.16, when a source
  connection failed while the mirror fetched commits. It was most likely with 60 groups and two of three source nodes down for 8 s. All runs had a
  `--sync-interval` of 100 or 300 ms. A restarted mirror continues correctly.
- **Cause:** Judged by the message, not by a stack trace: a use after free in librdkafka's admin requests to a coordinator, which
  `SourceClient::fetch_commits` reaches through `rd_kafka_ListConsumerGroupOffsets`.
- **Fix:** [vrlog's own client fetches the commits](../design/mirror-completeness.md).
- **What remains:** a source that needs OAUTHBEARER, GSSAPI or another TLS property is still read by librdkafka. `rd_kafka_committed` would avoid the call, but needs
  a handle, with its threads and authentications, for each group. That was not built.
- **Test:** `test_librdkafka_fetches_no_commit`, and none for what remains. The tester's script needs up to 120 s of faults to hit the race.
