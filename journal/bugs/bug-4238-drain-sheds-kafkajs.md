# Bug 4238: a drain rebalances KafkaJS groups, and a later restart stalls their partitions

- **Found by** an independent test with KafkaJS 2.2.4: heartbeats got `NOT_COORDINATOR`, and a `preferred_read_replica` outlived its node for five minutes.
- **Cause:** the exemption covered connections whose ApiVersions had no software name. KafkaJS sends ApiVersions only on its first connection.
- **Fix:** a draining node sheds and redirects only consumers with a software name. The first fix also withheld the hint about a silent node ([4244](bug-4244-kafka-python-stays-on-silent-node.md)).
- **Test:** `ClientHint.ShedsNoConsumerThatHasSentNoApiVersions`.
- **Cost:** a drained node forwards the requests of every consumer that has named no software, as the manual says.
