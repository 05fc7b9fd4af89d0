# Bug 4270: a librdkafka consumer stalls for 500 ms or more in an in-place roll

- **Found by** [the fleet runs](../measurements/where-the-time-goes-2.md), where consumers stalled twice as long as producers. It is part of K48.
- **Symptom:** on 12 nodes of one machine with idle cores, a roll stalled a librdkafka 2.16 consumer for 549 ms, and its producer for 41 ms.
- **Cause:** a consumer stays with an upgraded node, and its Fetch gets `FENCED_LEADER_EPOCH` when the primary returns. That error had no leader hint, because
  hints never named the answering node. The client's debug log shows the rest: it asks any node for Metadata, that node has not yet learned the new epoch,
  and the client backs off for 500 ms, once for each such answer. The control primary spreads a change over a time that grows with the node count, so a fleet has more of them.
  The first handover did have a hint, but it named the interim primary, so the consumer opened a connection there and came back at its next Metadata response.
- **Fix:** the error names the leader that Metadata names, which can be the answering or the upgrading node, with the new epoch. Kafka also names itself there.
- **Test:** `EpochValidation.FencedFetchNamesTheLeaderOfMetadataWithTheNewEpoch`.
- **Gain alone:** in three alternating runs of two rolls each (12 nodes with TLS, shared machine), the consumer's longest stall was 541, 87, 46, 113, 549 and 145 ms before, and
  23, 35, 29, 40, 25 and 60 ms after. The producer's was 20 to 46 ms in all. The builds also differ in unrelated commits of the same hour.
- **Cost:** none measured. A consumer still needs three more round trips than a producer at each change of the epoch: the error, the validation and the next Fetch.
  Clients below Fetch 16, such as librdkafka before 2.5, get no hint and can still back off.
