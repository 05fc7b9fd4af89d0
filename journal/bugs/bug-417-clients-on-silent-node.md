# Bug 417: Clients stay on a silent machine (open)

- **Found by** the benchmarks of [silent nodes](../../docs/operating/silent-nodes.md).
- **Symptom:** Some clients wait 30 to 60 s for their own timeout.
- **Cause:** A silent machine closes no connection, and in Kafka's protocol a node can only answer requests.
- **Why it stays:** The producer of the test has its only partition on that machine, and sends the others no request that they could answer.
  Java 3 gives up an unanswered request for no response of another node. A producer without idempotence that also uses other nodes could be
  moved by refusing one of its batches, but that fails a send to a healthy partition unless it retries. That was not tried.
- **Test:** `SilentPrimary.ProducerIsNotified`, and with the real client `test_producer_leaves_paused_leader_before_its_timeout`. Both are expected failures.
