# Bug 1233: `attest-disk` took a running partner for ended

- **Found by** an independent test of the fix of [1216](bug-1216-restore-after-attested-pairing.md).
- **Symptom:** Beside a partner that was cut off behind a TCP proxy, or behind a path that dropped large packets, the attestation skipped the lease. A later restore of the attested disk acknowledged an offset twice.
- **Cause:** Any EOF or reset before the handshake counted as a refused connection. A replica timeout beside a connection counted too, although that connection could be a moment old.
- **Fix:** The attestation probes the address, and accepts only `ECONNREFUSED` or a handshake with another disk ID. `Error` has no error number, so the refusal is recognized by the system's message.
- **Limits and cost:** In [proof-leases](../design/proof-leases.md). A firewall that rejects connections cannot be told from an ended process.
- **Test:** `EndedPairing.WaitsForTheLeaseOfAPartnerWhoseAddressClosesConnections`. The simulated network has no packet size, so only the tester's script shows the second case.
