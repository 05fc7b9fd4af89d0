# Bug 262: librdkafka resends and reorders batches with `retries=0` (open)

- **Found by** an independent test.
- **Symptom:** librdkafka 2.16.0 producers without idempotence, with `retries=0` and a metadata refresh every 0.2 to 1 s, had 600 to 750 of about
  13,000 acknowledged records out of order in six pauses or isolations of a leader, and 1 to 11 stored twice. A kill, a pause of 1 s,
  librdkafka 2.0.2 and the default refresh interval had none.
- **Cause:** Metadata omits a node that is reported down. The client then destroys that broker's handle, and sends its batches in flight again
  without counting a retry, behind those that it has sent to the new leader. The resend is a new request on a valid connection, so the check
  of [bug 204](bug-204-two-connections-order.md) admits it. By reading, a Kafka cluster that fences a broker triggers the same resend.
- **Test:** `SilentPrimary.ResentBatchOvertakesNoLaterOne`, and with the real client `test_batch_is_not_sent_again_without_retries`. Both are expected failures.

## Two attempts that failed

Both kept a down node in each Metadata response with topics, for clients with a software name other than Java's. They ran the test's producer
against a paused leader, 16 times with sparse connections and 16 times without.

| The node stays listed for | Runs with reordered records | Stall of an idempotent producer with the same settings, 8 runs |
|---|---|---|
| No connection, as released | 24 of 32 | 2.7 s |
| Connections that have sent a batch without idempotence | 8 of 32 | Not measured |
| Those, and connections that have neither produced nor fetched | 0 of 32 | Until the measurement ended, after 15 s |

One response that omits the node destroys its handle, and a producer also requests Metadata on connections that carry no batch. There it cannot be told
from an idempotent producer, which needs that omission to leave the silent node. The second attempt would thus stall the producers that have the guarantees.
The first still reorders. Neither was kept. Untried: to identify the client by the partition's `OriginTable`, which only its replicas have, and in which
all clients with the default ID share a row.
