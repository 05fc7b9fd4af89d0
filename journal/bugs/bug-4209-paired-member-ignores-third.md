# Bug 4209: two intact nodes of three wait after an absence and one failure (open)

- **Found by** an independent test. 1.5.0 served, and the manual of 1.6.0 has it as a limit.
- **Symptom:** C is away for 55 s, so A and B pair. A fails and C returns. B and C are intact, and serve nothing until A returns or B is attested.
- **Cause:** B has promised to form no majority without A. Only a registration of C ends that promise, and the control group of three nodes waits for the same reason.
- **Not fixed, and no fix was built.** With [leases](../design/proof-leases.md), a fresh B could end its promise by itself once A's has expired, or once A refuses connections.
  That is safe only if A keeps a lease. A can run 1.6.0, or be rolled back to it, and would then cover a restored B: bug 1216 without any operator.
- **Remaining change:** Format 9 must state that every member keeps a lease. From that format, `continue_pairing` ends the promise if the replica is fresh, awaits its partner, and
  `get_remaining_cover_duration` is zero. That bounds the wait by 10 minutes. Ending it at a refused connection would remove the wait after a crash, but would make safety depend on firewalls.
- **Test:** `RebootAfterLongAbsence.LetsTheAbsentMemberOfThreeNodesReplaceAFailedOne`, an expected failure.
