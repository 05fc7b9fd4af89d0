# Bug 5270: a short pause of one node stalls the consumers of the whole fleet

Open.

- **Found by** [the run on 426 servers](../measurements/where-the-time-goes-3.md), in its steady phase, on 1.6.0. The rule is unchanged since.
- **Symptom:** two nodes were reported as silent 0.6 s apart. Within 0.3 s of each report, 417 nodes avoided it. On 634 of 852 partitions a librdkafka 2.16 consumer then stalled for
  over 800 ms, most for 1.0 to 1.1 s, and the producers retried 6,717 records. The two nodes had replicas of 16 partitions. One more node was reported in the other eight minutes, apart from the injected faults.
- **Cause,** from the nodes' logs and the code, without a client's debug log: a `SilenceNotice` reaches every node, and `ClientHints::take_hint` refuses one request on each older connection
  for each newly avoided node. The refusal has no leader hint on purpose, and librdkafka backs off that partition for `fetch.error.backoff.ms`. In a fleet a connection fetches one or two partitions, so nearly all are hit.
  The cost of one pause and the rate of pauses both grow with the node count.
- **Why it is not fixed:** it was found at the end of the work. The refusal is what frees a client from a silent leader or coordinator (promises N1 and N3), and a node does not know what a client does on its other connections.
- **Proposed fix:** refuse a consumer only if the silent node led a partition of a topic that this connection has named, or a coordinator partition. A consumer of several topics would
  then depend on having another connection for the affected topic, which needs a test with stock clients. Refusing each client once, not each connection, would need the nodes to agree on who does it.
- **Test:** `ClientHint.RefusesNoFetchForNodeWithoutReplicaOfAnyTopic`, as an expected failure.
