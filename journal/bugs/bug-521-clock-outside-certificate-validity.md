# Bug 521: the guarantee about wrong clocks omits certificates

- **Found by** an independent test.
- **Symptom:** a node of a new secure cluster restarted with its clock two hours behind, and refused to boot: `certificate is not yet
  valid`.
- **Cause:** TLS compares a certificate's validity with the wall clock, while docs/guarantees.md promised service with any clock.
- **Fix:** the documents state the limit. The refusal stays: a node cannot tell a wrong clock from a certificate outside its validity, and
  ignoring the period would accept expired certificates.
- **Test:** none, since no behavior changes.
- **Cost:** none.
