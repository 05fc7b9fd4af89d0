# Bug 2215: an abandoned batch was stored behind a later one of the same node

- **Found by:** an independent test.
- **Symptom:** kafka-python sent 1, 2 and 3. Its network failed for longer than its timeout, it reconnected to the same leader, and the log became `1, 3, 2`.
- **Cause:** The [order check](../design/order-without-idempotence.md) assumes one connection to each node. A kernel keeps retransmitting the requests of a closed one.
- **Fix:** `ClientLiveness` checks the client of a batch that may have been delayed by 200 ms. If the close has arrived, the batch is dropped. The close can
  be behind further data, so if a newer connection of the client ID has appended on this node, the first byte of the response is sent in advance. An
  open socket acknowledges it, and a closed one resets the connection. A batch that a route has held is not sent once its client has left,
  because another event loop may hold the later ones.
- **Rejected:** Refusing a silent connection once a newer one of its client ID has appended. Default client IDs are shared, so every idle producer would get an
  error whenever another starts. Probing after every silence, which doubles the latency of every quiet producer. A TCP keepalive, which a closed socket acknowledges.
- **Test:** `ReconnectedProducer.*`.
- **Cost:** A `poll` for a batch after 200 ms of silence or backlog. A round trip, and perhaps a delayed acknowledgement, for such a batch if a new connection shares its client ID.
  A client that sends with `acks=1` after a silence and closes without waiting can lose that batch, which was never acknowledged.
- **Remains:** A proxy acknowledges the byte for a client that has left, so behind one only the close is seen. A forwarded batch whose client gives up during its
  `failure_timeout` between two nodes can still be overtaken through another shard's connection. Closing that needs the connection's age in the origin table, which is a format.
