# Bug 4237: a restart of a node crashes or stalls consumers of kafka-python 3

- **Found by** an independent test with kafka-python 3.0.13, which raised `UnknownBrokerIdError`.
- **Cause:** Fetch 12 to 15 named the new leader, but can carry no address. The client's Metadata had omitted that node.
- **Fix:** the hint is sent from version 16, as in Kafka.
- **Test:** `EpochValidation.FetchNamesNoLeaderWithoutItsAddress`. `FetchIsFencedOnceItsErrorCanNameTheNewLeader` now uses version 16.
- **Cost:** a client of those versions asks for Metadata after a change of leader.
