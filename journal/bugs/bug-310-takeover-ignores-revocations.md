# Bug 310: a node ignores `user delete` during `node upgrade`

- **Found by** an independent test.
- **Symptom:** While the successor took 20 s to boot, a deleted user logged in at the predecessor, appended and read.
- **Cause:** The predecessor stopped receiving metadata when it released the data directory, and served clients until the
  successor had booted.
- **Fix:** It subscribes to the control primary's broadcasts (`MetadataFollower`) and publishes them without writing them; its
  replicas are closed by then. Keeping its session was no option, because a node has one, which the successor takes. The
  subscription is a named admin request, so no format changes. A control primary before release 1.5.0 refuses it. Once the last
  confirmation has expired, such a predecessor holds every request that needs a right for the successor.
- **Test:** `tests/process/security/test_metadata_during_takeover.py`.
- **Cost:** In a rollback under an older control primary, a boot of more than 2 s stalls the authenticated clients of that node
  until it ends.
