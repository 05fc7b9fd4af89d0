# Bug 4241: a librdkafka consumer stops for good when several nodes crash within a moment

Open. The defect is in the client.

- **Found by** an independent test: three of five nodes got SIGKILL 30 to 150 ms apart. Within 16 to 29 rounds, one or two of 24 consumers of librdkafka 2.14.1 read nothing more, without an error.
  Version 2.16 and Kafka were not tried.
- **Cause:** The client has queued OffsetForLeaderEpoch for a leader that has just died, and the next Metadata omits that broker. Its handler of `_DESTROY_BROKER` then waits for the client's
  write lock in `rd_kafka_topic_leader_query0`, as gdb showed in two runs.
- **Proposed fix:** Keep a down node in the broker list for librdkafka for a few seconds after this node last named it as a leader, and report the deadlock to its authors.
- **Test:** None. The race is between the client's threads, and took up to 140 s with 24 consumers, so no known test shows it in every run.
