# Bug 4226: while a rack is down, new partitions go to dead nodes of other racks

- **Found by** an independent test.
- **Symptom:** three of six new partitions had no majority, and `topic create` timed out.
- **Cause:** the layout omitted all down and full nodes or none, and in the second case also kept nearly full and drained ones.
- **Fix:** it omits them rack by rack, and then one by one, as far as the replica count and the rack diversity allow. The nodes of a needed rack still share its replicas, unless they could be a majority.
- **Test:** `FailurePlacement.NewPartitionsUseOnlyTheDownNodesThatARackNeeds` and `TwoRackPlacement.NewPartitionsHaveAMajorityBesideADownRack`.
