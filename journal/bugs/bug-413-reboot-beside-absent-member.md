# Bug 413: a reboot beside an absent member stops the group (open)

- **Found by** a review of the documented limits. The soak found the trigger with I/O errors.
- **Symptom:** A member of three reboots while another is absent or has lost its replica. The group waits for that member or for `attest-disk`.
- **Cause:** The witness does not outlive the machine, so nothing shows that the rebooted disk was not restored. A file system that I/O errors have shut down has the
  same effect: it loses the unsynced change times of the record files, which then differ from the witness.
- **Not tried:** While the third member is absent, the other two could durably promise to join no quorum without each other. That does not cover a reboot at the moment of the failure.
  Accepting an earlier change time would also accept a copy that was made after the clock had stepped back.
- **Test:** `RebootBesideAbsentMember.NeedsNoAttestation`, an expected failure, for the reboot. The soak treats both triggers alike: it attests such a node only if another node
  has lost data in the same round, and the status asks for it.
