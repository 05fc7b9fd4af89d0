# Bug 2222: `min.insync.replicas` is reported as 1

- **Found by** an independent test.
- **Symptom:** with one node down, the usual check of a Kafka operator allowed a second restart, after which 6 of 6 partitions stored nothing.
- **Cause:** the default was the constant 1, although every append needs a majority.
- **Fix:** the default is the majority of the topic's replicas, and the broker's value that of the default replica count. A mirror does not store that default on its target.
- **Test:** `RestartSafety.MinInSyncDefaultsToMajority`.
- **Left alone:** an explicit lower value is reported as it was set. Tools that reconcile settings would otherwise see a difference for ever.
