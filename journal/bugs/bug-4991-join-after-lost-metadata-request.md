# Bug 4991: a starting librdkafka 2.16 consumer does not join its group for five minutes

Open. The defect is in the client.

- **Found by** the independent check of the promises: a consumer that started during a SIGTERM of one node had not joined four minutes later.
  That run had no debug log, so the cause below is that of the reproduction.
- **Symptom:** With the request delayed on its way to one of three nodes, 5 of 20 consumers did not join after its SIGKILL, and 6 of 20 after its SIGTERM.
  All joined without the exit, and all of librdkafka 2.0.2 did. Apache Kafka was not tried.
- **Cause:** The consumer requests Metadata before its first JoinGroup, and enters the state `wait-metadata`. If that request fails,
  `rd_kafka_cgrp_handle_Metadata_op` neither repeats it nor leaves the state. The next periodic refresh does.
- **Workaround:** A lower `topic.metadata.refresh.interval.ms`.
- **No fix is known:** The cluster never sees the request, and the consumer has no partition or membership through which a node could refuse another.
- **Test:** `tests/process/consumers/test_join_after_lost_metadata_request.py`.
