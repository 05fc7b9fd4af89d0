# Bug 1216: a stopped partner covered a disk that was attested and later restored

- **Found by** an independent test. The manual had it as a limit.
- **Symptom:** A and B had paired, and A was stopped. C returned, and a truthful `attest-disk` let B commit with it. B was later restored to before that,
  while C was down. A started, and the two reused the offsets of 10 acknowledged records.
- **Cause:** The attestation ends the promise on one side. A still covered B, although it had not observed B in between.
- **Fix, model and cost:** Those of [1215](bug-1215-returning-disk-revives-pairing.md).
- **What remains:** A partner that was only paused or cut off has run all the time. That case is [1913](bug-1913-attested-saved-witness.md).
- **Tests:** `EndedPairing.CoversNoRestoredDiskAfterAnAttestation`, `Pairing.RestartedMemberDoesNotCoverAnAttestedAndRestoredPartner`.
  `Pairing.RestartedMemberCoversAPartnerThatItHasHeard` shows that a restart before the reboot costs nothing.
