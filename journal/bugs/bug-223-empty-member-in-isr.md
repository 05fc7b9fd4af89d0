# Bug 223: Metadata lists a member with an empty disk as in sync

- **Found by** the release checks.
- **Symptom:** A partition without a primary had the ISR [1, 3], although node 3 was wiped.
- **Cause:** A node that knew no leader listed all reachable replicas, and without a control quorum it kept the last list.
- **Fix:** Without a known leader the ISR is empty, except for a topic that the node has seen being created. Without a control
  session, a backup that has been down since the last confirmation is omitted.
- **Test:** `InSyncReplicas.OmitWipedMemberWithoutControlQuorum`.
- **Cost:** Without a control quorum, a restarted backup stays out of the ISR although it has caught up.
