# Bug 153: with one link down, ListGroups omits groups and the mirror their commits

- **Found by** an independent test.
- **Symptom:** The mirror exited with status 0 without 7 or 13 of 30 groups. Java's `listGroups` returned 10 to 23 of them.
- **Cause:** A client asks the brokers that Metadata names. A node omits a peer that is silent to it, while the other nodes hear
  that peer and leave its groups to it.
- **Fix:** A node answers `COORDINATOR_NOT_AVAILABLE` while a peer that lists groups is silent to it and not reported down, and for 2 s
  afterwards. Metadata without topics omits no silent node, because Java keeps that list of brokers when it repeats ListGroups.
  Listing the peer's groups as well was rejected by reasoning: a client that does ask the peer would get them twice.
- **Test:** `FailedBackupLink.ListingOfGroupsIsCompleteOrFails`.
- **Cost:** ListGroups fails for about 12 s after a link fails. Beside a silent node it fails until the control group reports that
  node, so for as long as there is no control quorum. A client that keeps an old list of brokers still has bug 227.
