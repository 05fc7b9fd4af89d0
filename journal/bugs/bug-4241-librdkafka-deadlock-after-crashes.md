# Bug 4241: a librdkafka consumer stops for good when several nodes crash within a moment

Open. The defect is in the client.

- **Found by** an independent test: three of five nodes got SIGKILL 30 to 150 ms apart. Within 16 to 29 rounds, one or two of 24 consumers of librdkafka 2.14.1 read nothing more, without an error.
  Version 2.16 and Kafka were not tried.
- **Cause:** The client has queued OffsetForLeaderEpoch for a leader that has just died, and the next Metadata omits that broker. Its handler of `_DESTROY_BROKER` then waits for the client's
  write lock in `rd_kafka_topic_leader_query0`, as gdb showed in two runs.
- **Proposed fix:** Keep a down node in the broker list for librdkafka for a few seconds after this node last named it as a leader, and report the deadlock to its authors.
- **Test:** None. The race is between the client's threads, and took up to 140 s with 24 consumers, so no known test shows it in every run.

## Without a crash

The fleet scripts ran 132 nodes with TLS on 12 cores, which a roll overloaded for 40 s. No node crashed, but 40 verdicts on slow nodes were logged, and Metadata omits slow and silent nodes.
Two of 22 consumers of librdkafka 2.16 then read some partitions no more, and hung in their exit. In both debug logs, the main thread's last line is
`OffsetForLeaderEpoch requested failed: Local: Broker handle destroyed without termination`. That was one run, and no stack was taken.

Only the peers of a slow node omit it, so a client's broker list changes with the node that answers. The proposed fix would not cover a leader that another node has just named.
Listing slow nodes for librdkafka was not tried, because the omission is also what makes a consumer leave a congested node and its coordinator.
