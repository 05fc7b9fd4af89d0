# Bug 4001: a following mirror aborts inside librdkafka when source nodes fail

- **Found by** an independent test.
- **Symptom:** SIGABRT with `rd_kafka_enq_once_del_source_return: Assertion 'eonce->refcnt > 0' failed`, with librdkafka 2.0.2 and 2.16, when a source
  connection failed while the mirror fetched commits. It was most likely with 60 groups and two of three source nodes down for 8 s.
- **Cause:** It was first taken for a race. The timeout of `rd_kafka_ListConsumerGroupOffsets` does not end its search for the coordinator. When that succeeds later,
  `rd_kafka_admin_coord_request` releases the last reference and returns an error, for which `rd_kafka_coord_req_fail` calls the response handler with the freed object.
- **Fix:** [vrlog's own client fetches the commits](../design/mirror-completeness.md). For a source that only librdkafka can reach, the request has a timeout of an hour,
  and the mirror destroys the handle after 5 s without a result. `rd_kafka_committed` would avoid the call, but needs a handle for each group.
- **Tests:** `test_librdkafka_fetches_no_commit` and `test_coordinator_that_is_found_after_the_timeout_causes_no_abort`.
- **Check:** With 60 groups, 50 s of late, refused or interrupted FindCoordinator requests and both libraries, each mirror recovered, and its threads and descriptors did not grow.
