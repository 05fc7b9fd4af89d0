# Bug 537: a rollback to 1.4.0 loses an attestation (open)

- **Found by** an independent test.
- **Symptom:** All three members reboot, and one stays down. A node is attested on 1.5.0 and restarted on 1.4.0 before its groups have a view. They keep waiting after the second node
  is attested, and also after the first returns to 1.5.0.
- **Cause:** Since the fix of [bug 115](bug-115-silent-discard-after-fork.md), `encode_freshness` stores the complement of the incarnation for an attested replica. Release 1.4.0 reads that as not fresh.
- **No fix was tried.** The remedy is another `attest-disk`.
- **Test:** None.
