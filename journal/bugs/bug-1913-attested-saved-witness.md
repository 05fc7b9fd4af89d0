# Bug 1913: a saved witness counted for a second boot after an attested one

- **Symptom:** A node was attested while its arbiter was down, and acknowledged a record. It was later restored to its shutdown, and served with the returned arbiter, which reused the offset.
- **Cause:** The arbiter accepts one boot from a saved witness, and had not heard the first. The model had no attestation.
- **Fix:** A member confirms a saved witness only if its process is the one in the metadata that the disk had at the shutdown. The model now has attestations, and `BUG_SAVED_WITNESS_TRUSTS_A_RESTARTED_PEER`.
- **Rejected:** Refusing the attestation would stop the group for good if the arbiter never returns. The file's inode or change time detects no restore of blocks.
- **Cost:** A group waits if its remaining member has restarted since the shutdown, or so shortly before that the stored metadata lacks it.
- **Second fix:** An arbiter that was only paused or cut off sees exactly a clean reboot. The saved witness of a control replica is now a [lease](../design/proof-leases.md), and the attestation waits for its end.
  Partitions need the control group, which refuses a second boot from that state.
- **Still open:** An attested boot that never registers, as when it is cut off from the control group together with the third member. The remaining fix is to defer the attestation
  of partitions until the registration, which would make `attest-disk` depend on a control quorum. It has not been built.
- **Tests:** `AttestedSavedWitness.*`. `SavedWitness.OfAPartitionIsNoProofAfterAnAttestedBootWithoutAControlQuorum` is an expected failure.
