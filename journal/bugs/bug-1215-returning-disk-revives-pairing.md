# Bug 1215: a disk that hung and returned covered a restored partner

- **Found by** an independent test.
- **Symptom:** A and B had paired. A disk of A hung, so A created learners on its other disk, and B ended its promise. A was stopped, and B committed with C.
  B was then restored to the time of the pairing. A started with its recovered disk, and the two served without 10 acknowledged records.
- **Cause:** B takes another incarnation on its partner's node as a release, but the old member can return. It was fresh and paired, so it covered B.
- **Fix:** A replica covers its partner only if it has heard that partner fresh and promised since its own start (`Replica::covers_partner`). A failed volume
  returns only with a new process. The same rule fixes [1216](bug-1216-restore-after-attested-pairing.md).
- **Model:** `ABSENT_PARTNER` in `spec/freshness_pairing.pml` lets a member end its promise alone while its partner is stopped. The old rule
  (`BUG_RESTARTED_PARTNER_COVERS`) fails after 75,994 states. The new one is safe in 18.7 M states with three views, which takes 118 s, so the default check has two.
- **Rejected:** Clearing the failed volume's witness. It fixes only this way of ending a promise, and a recovered disk beside an absent member would need `attest-disk`.
- **Cost:** If a partner's process restarts while the other's machine is down, the group waits for the third member or for `attest-disk`. Both see exactly
  what they see in this bug. A partner that still runs 1.6.0 covers as before.
- **Test:** `EndedPairing.CoversNoRestoredDiskWhenAFailedVolumeReturns`.
