# Leases for the proofs that an attestation bypasses

**Problem.** A pairing and a saved witness each name an arbiter, A, that vouches for B after a reboot. `attest-disk` lets B commit with C while A is absent.
If B is then restored to before the attestation, A vouches for it ([1216](../bugs/bug-1216-restore-after-attested-pairing.md), [1913](../bugs/bug-1913-attested-saved-witness.md)).
An A that has restarted can refuse. One that was cut off has seen only silence, exactly as during B's reboot, and the restored B knows nothing. Without a clock, one of the two histories must wait.

**Decision.** The proof expires after 10 minutes, and the attestation is refused until then.

- A requests its cover with a nonce and counts from the request, so a pause or a delayed heartbeat cannot extend it. Every release echoes nonces, so it needs no format.
- B counts from the last message of A that it received while its promise was active, or from its own start, and adds 10 s.
- The saved witness has the wall time, as a pair of integers that 1.6.0 reads as an unknown partition. The time counts even after a boot has made the file void, because a snapshot can still have it.
- The attestation probes A's address. `ECONNREFUSED` ends the wait, since a new process of A has no lease. So does a handshake with another disk ID than the registered one, without which a wiped node delayed 2 of 2,000 simulator seeds.
  An earlier version also accepted an EOF, and a timeout beside a connection ([1233](../bugs/bug-1233-running-partner-taken-for-ended.md)).
- `--stopped-node` lets the operator state that A's process has ended ([4243](../bugs/bug-4243-leases-delay-attestation.md)).

| Option | Verdict |
|---|---|
| Count from the receipt of B's last heartbeat | A paused process reads old heartbeats when it resumes. |
| Only that option, and no lease | The plain command would lose records again. The option was first rejected for lack of a field between nodes, but `arguments_json` carries it. |
| Attest the replicas without a lease at once | The refusal for the control replica also protects the partitions' saved witnesses, so 1913 would return on three nodes. |
| Accept the attestation, and apply it when the lease ends | The command would succeed while nothing serves, and a restart would forget it. |
| Expire the saved witness of partitions too | A machine that is down for maintenance would lose its proof. The control group protects those, unless the attested boot never registers. |
| Let B end its promise by itself when the lease ends | It would bound the outage of [4209](../bugs/bug-4209-paired-member-ignores-third.md), but a partner on 1.6.0 keeps no lease. |
| A shorter lease | A server's reboot often takes several minutes, and would need an operator. |

**Cost.** If a partner's machine dies, the attestation that its groups need needs `--stopped-node` for up to 10 minutes. The probe of a silent member takes 2 s. A boot with `cold_start_quorum = "majority"` still ends the pairing at once.
A reboot of more than 8 to 10 minutes beside an absent member needs `attest-disk`, as every reboot did in 1.5.0. Each paired group exchanges a few heartbeats a minute.

**Limits.** A firewall that rejects connections, or a proxy that is down, looks like an ended process. So does a replaced disk of A that B's metadata lacks. A monotonic clock that stops, as in a suspended machine, extends a cover.
A second machine with A's node ID and an empty disk ends the promise at once, although the original may only be cut off. Partitions are then protected by the retired disk ID, and the control group is not.
