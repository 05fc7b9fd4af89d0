# Bug 463: a healthy cluster refuses batches above 64 client IDs

- **Found by** an independent test.
- **Symptom:** 100 KafkaJS producers with different client IDs needed 705 retries for 800 calls, and 4 of 8 sends of a kafka-python producer
  failed.
- **Cause:** `OriginTable` ([bug 204](bug-204-two-connections-order.md)) had 64 rows, and applied the merged older ones to every client. The
  fix of bug 148 spreads client IDs over all nodes, so that row always showed a recent batch through another node.
- **Fix:** The primary keeps up to 65,536 rows, and the replicated state up to 1,024. A new row inherits the merged one, so later evictions
  do not affect a client that has a row. The errors remain above those limits: a table that forgets a client can only refuse it or risk its
  order, and every snapshot holds all replicated rows.
- **Second fix:** From format 8 the replicated state has 65,536 rows too, so a change of primary merges none. A revert evicts down to 1,024.
  Expiring old rows was rejected by reasoning: a merged row would refuse connections that have been idle. The test is
  `Origins.SuccessorDistinguishesAsManyClientsAsThePrimary`. More client IDs on one partition are a documented limit.
- **Undone:** Admitting a batch at the primary's node by its timestamp avoided the errors there, but
  [reordered records](bug-252-retry-after-change-of-node.md#timestamps).
- **Test:** `tests/process/producers/test_many_client_ids.py`.
- **Cost:** A row takes 48 bytes: up to 3 MiB in each replica and checkpoint (48 KiB at format 7), and as much again in a primary. Rows do not expire. Speed was
  not measured.
