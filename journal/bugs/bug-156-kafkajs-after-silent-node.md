# Bug 156: an idempotent KafkaJS producer stores nothing after another node was silent

- **Found by** an independent test.
- **Symptom:** after node 3 was paused for 1 s, every `send()` of the producers whose leader was their seed broker succeeded with `[]` and stored nothing.
- **Cause:** Metadata gave the silent node the address of node 1, which makes librdkafka close its connection. For a new entry with its seed's address,
  KafkaJS overwrites the ID of the seed's object (`refreshMetadata` in `brokerPool.js`), which is also its broker 1. It then finds no partition for that
  object, and sends a Produce request without topics.
- **Fix:** a client that may be KafkaJS, by the rule of [bug 148](bug-148-kafkajs-drops-retried-partition.md), gets Metadata without the silent node, as a
  consumer does. The only other response that repeats an address needs version 13 and a Java client.
- **Rejected:** to close the connection after a Produce request without topics. `removeBroker` deletes the entry under the overwritten ID, so the broken
  object stays. KafkaJS also sends such a request when a retry has moved its records away from a broker whose request is unanswered.
- **Tests:** `tests/process/producers/test_kafkajs_after_silent_node.py`, `ClientHint.GivesKafkajsNoAddressTwice`.
- **Cost:** none found, since KafkaJS disconnects from an omitted broker too. A node of 1.4.0 still sends the address, and a producer that has got it needs a restart.
