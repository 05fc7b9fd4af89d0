# Bug 4451: librdkafka stayed with a leader that was cut off from its peers

- **Symptom:** `kcat -C -e` through that node had not ended after 25 s in one of six runs. The others took 6 s.
- **Cause:** The node refused each request after 5 s, and still named itself as the leader. In the log of the hang, librdkafka 2.0.2 asked no other node for Metadata, because its other partitions had ended.
- **Fix:** An isolated node that has lost a majority of a partition's replicas names one of them.
- **Wrong guess:** that its in-sync list shows the lost replicas. It still had all of them, so the silence detector supplies them.
- **Test:** `IsolatedPrimary.NamesAReplicaOnTheOtherSide`.
