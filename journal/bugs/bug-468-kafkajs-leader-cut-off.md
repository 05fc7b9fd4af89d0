# Bug 468: KafkaJS producers append nothing while their single leader is cut off

- **Found by** an independent test. The first fix of [bug 148](bug-148-kafkajs-drops-retried-partition.md) caused it.
- **Symptom:** node 1 lost its peer links. The producers whose client ID selects it had no successful `send()` in 90 s.
- **Cause:** such a producer is connected only to its leader, and that node kept naming itself. Without idempotence it did not even get that answer: a refused
  batch closes the connection, so the Metadata request that follows failed, and the retry used the old leader.
- **Fix:** a node that reaches neither the control group nor a majority of its peers names another broker, each in turn, in every other answer on a
  connection. It delays that close by the existing 50 ms, in which it answers Metadata and refuses batches.
- **Rejected:** never to name itself, because a minority can have the majority of a partition while the other nodes are dead. To name the real leaders, which
  brings back bug 148. To close without the error, after which KafkaJS asks another node, because that makes kafka-python repeat stored batches.
- **Test:** `tests/process/producers/test_kafkajs_leader_cut_off.py`.
- **Cost:** the producers stall until their batch is refused, about 5 s. On a minority that serves its partitions, a refresh of the metadata can cost one failed connection.
