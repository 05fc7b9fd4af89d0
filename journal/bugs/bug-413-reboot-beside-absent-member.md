# Bug 413: a reboot beside an absent member stops the group (partly open)

- **Found by** a review of the documented limits. The soak found the trigger with I/O errors.
- **Symptom:** A member of three reboots while another is absent or has lost its replica. The group waits for that member or for `attest-disk`.
- **Cause:** The witness does not outlive the machine, so nothing shows that the rebooted disk was not restored. A file system that I/O errors have shut down has the
  same effect: it loses the unsynced change times of the record files, which then differ from the witness.
- **Fix:** [Pairing and the saved witness](../design/reboots.md) cover a member that has been absent for a minute, and a clean shutdown.
- **Still open:** An unplanned reboot within that minute, a reboot of both remaining members, and formats below 8. A shorter delay would let each restart of a pod cause writes in all of its groups.
  Accepting an earlier change time would also accept a copy that was made after the clock had stepped back.
- **Test:** `tests/scenarios/reboot_test.cpp`, and `RebootBesideAbsentMember.NeedsNoAttestationInTheFirstMinute`, an expected failure. The soak treats both triggers alike: it attests such a node only if another node
  has lost data in the same round, and the status asks for it.
