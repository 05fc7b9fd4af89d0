# Bug 4244: consumers of kafka-python 2 no longer left a silent node

- **Found by** an independent test of the first fix of [4238](bug-4238-drain-sheds-kafkajs.md). No release has it.
- **Cause:** that fix exempted every connection without a software name from all refusals. kafka-python 2 sends ApiVersions only on its first connection too, and needs a refusal to refresh its metadata.
- **Fix:** such a connection gets the one refusal beside a silent node again, as in 1.6.0, and none in a drain.
- **Test:** `ClientHint.RefusesOneFetchOfConnectionWithoutApiVersions`.
- **Cost:** a KafkaJS group rebalances once beside a silent node, as in 1.6.0.
