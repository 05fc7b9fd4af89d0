# Bug 1216: a stopped partner covered a disk that was attested and later restored

- **Found by** an independent test. The manual had it as a limit.
- **Symptom:** A and B had paired, and A was stopped. C returned, and a truthful `attest-disk` let B commit with it. B was later restored to before that,
  while C was down. A started, and the two reused the offsets of 10 acknowledged records.
- **Cause:** The attestation ends the promise on one side. A still covered B, although it had not observed B in between.
- **Fix, model and cost:** Those of [1215](bug-1215-returning-disk-revives-pairing.md).
- **A partner that was only paused or cut off** has run all the time. Its cover is now a [lease](../design/proof-leases.md), and the attestation waits for its end. That file has the cost and the limits.
- **Tests:** `EndedPairing.CoversNoRestoredDiskAfterAnAttestation`, `EndedPairing/SilentPartner.*`, `RebootAfterLongAbsence.MayTakeEightMinutesAtAnyTime`, `Pairing.RestartedMemberDoesNotCoverAnAttestedAndRestoredPartner`.
  Only the cut-off variant of `SilentPartner` fails without the lease: a paused partner finds the release in its socket.
  `Pairing.RestartedMemberCoversAPartnerThatItHasHeard` shows that a restart before the reboot costs nothing.
