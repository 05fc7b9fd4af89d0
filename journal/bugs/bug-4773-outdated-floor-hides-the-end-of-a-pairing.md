# Bug 4773: outdated metadata hides the end of a pairing (partly open)

- **Found by** simulator seed 3023610 on `1a5571ee`. It resembles bugs 410 and 413, but all three members were running and connected.
- **Symptom:** After a power loss of all nodes, two members call each other unreachable, and both wait for `attest-disk`.
- **Cause:** Nodes 2 and 3 had [paired](../design/reboots.md) at format 8. Node 2 had run on each of its two volumes alone, and now booted with the node files of the one
  that had missed the finalize. Its format floor was therefore 7, and its heartbeats lost their `pairing` field as soon as it had released its partner.
  Node 3 never saw the round end, so it went on ignoring node 1. Each of those two needed the other's report to join the view, and without a control group
  node 2 got no newer metadata.
- **Fix:** The floor does not apply to a peer whose heartbeats name this replica as their partner. Such a process reads format 8.
  With only this fix and that of bug 4772, the seed takes the same path up to the boot of node 2, and passes.
- **Still open:** If both partners boot with such metadata and release before they hear each other, neither sends its pairing. Ignoring the floor for one's own
  partner would be wrong after a missed revert, where that partner may run 1.5.0. The replica would need the peer's format range from the handshake.
- **Test:** `Pairing.EndsIfOnePartnerBootsWithMetadataFromBeforeTheFinalize`, and its variant for both partners, an expected failure.
