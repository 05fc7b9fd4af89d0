# Bug 204: Batches without idempotence on two connections can be reordered (open)

- **Found by** a fault run, in which 50 of 7.3 million acknowledged records were inverted.
- **Symptom:** A batch that is briefly delayed is stored behind one that its producer sent later to another node.
- **Cause:** Every node accepts such batches, and nothing in them shows their order. The checks for delays have a threshold.
- **Attempt:** `Route::is_stale` refused every such batch whose primary is on another node. In one run, this bug's test passed.
  `test_roll_causes_no_error_or_rebalance` passed for six client configurations and failed for kafka-python, which does not retry.
  The change is not adopted yet: Metadata names forwarding nodes on purpose, and many tests append through any node.
  It also leaves the case that Kafka has, in which the leadership returns during the delay.
- **Not tried:** The barrier of [request-routing.md](request-routing.md). It needs a new message, and cannot see a batch that is
  still on the client's link.
- **Test:** `tests/regressions/test_204_two_connections_order.py`, an expected failure.
