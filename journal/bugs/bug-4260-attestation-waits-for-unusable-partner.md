# Bug 4260: `attest-disk` waits for the lease of a running partner that has lost its replica

- **Status:** open. It is a further case of [4243](bug-4243-leases-delay-attestation.md), and 1.6.0 has no leases.
- **Found by** the simulator: `--seed 7000958` at `611850a8`. Nodes 1 and 3 were paired in the control group, all machines lost power, and node 3 booted without that group's checkpoint.
- **Symptom:** the group has no quorum, and `attest-disk 1` is refused for ten minutes, because "node 3 is silent". The simulator waits 90 s.
- **Cause:** an unusable replica sends no heartbeat, and `has_process_ended` accepts only a refused connection or another disk as evidence that the lease has ended.
- **Proposed fix:** ask the partner whether it runs a replica of the group. A lease is only in memory, so a process without one holds none. That changes the proof of the
  [leases](../design/proof-leases.md), and was not tried.
- **Test:** `EndedPairing.NeedsNoLeaseToExpireBesideAPartnerThatHasLostItsCheckpoint`, an expected failure.
