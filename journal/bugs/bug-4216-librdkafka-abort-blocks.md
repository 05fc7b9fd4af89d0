# Bug 4216: librdkafka's abort blocks for 60 s, and fences its producer

- **Found by** an independent test: each of 16 producers blocked after 4 to 405 aborts, without a fault.
- **Cause:** the first batch after an abort was refused. If the next abort began while it was in flight, librdkafka queued it again behind its purge, and waited for `message.timeout.ms`.
- **Fix:** a successful abort of librdkafka 2.0 or later is answered with `UNKNOWN_PRODUCER_ID`. The client takes the next epoch and reports success, and no fence refuses that epoch.
  Provisional batches were rejected; see [the design](../design/late-requests-without-refusals.md).
- **Tests:** `TransactionProofs.LibrdkafkaContinuesInTheNextEpochAfterAnAbort`, `.LibrdkafkaIsAskedOnceToReconnectAfterATakeover`, `test_librdkafka_aborts_with_a_batch_in_flight`.
- **Cost:** an abort includes an InitProducerId ([bug 4250](bug-4250-abort-awaits-unavailable-partition.md)). A producer gets a new ID after about 32,000 aborts.
- **Remains:** releases below 2.0, and wrappers whose software name and version do not show the library's release, keep the refusal.
  `TransactionProofs.OldLibrdkafkaNeedsNoRetryAfterAnAbort` is its expected failure.
