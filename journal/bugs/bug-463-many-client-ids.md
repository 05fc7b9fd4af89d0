# Bug 463: a healthy cluster refuses batches above 64 client IDs

- **Found by** the `origins` tester.
- **Symptom:** 100 KafkaJS producers with different client IDs needed 705 retries for 800 calls, and 4 of 8 sends of a kafka-python producer
  failed.
- **Cause:** `OriginTable` ([bug 204](bug-204-two-connections-order.md)) had 64 rows, and applied the merged older ones to every client. The
  fix of bug 148 spreads client IDs over all nodes, so that row always showed a recent batch through another node.
- **Fix:** The primary keeps up to 65,536 rows, and the replicated state up to 1,024. A new row inherits the merged one, so later evictions
  do not affect a client that has a row. The errors remain above those limits: a table that forgets a client can only refuse it or risk its
  order, and every snapshot holds all replicated rows.
- **Undone:** Admitting a batch at the primary's node by its timestamp avoided the errors there, but
  [reordered records](bug-252-retry-after-change-of-node.md#timestamps).
- **Test:** `tests/process/producers/test_many_client_ids.py`.
- **Cost:** A row takes 48 bytes: up to 48 KiB in each replica, and 3 MiB in a primary, plus spare capacity. Rows do not expire. Speed was
  not measured.
