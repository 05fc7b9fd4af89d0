# Bug 317: a waiting Fetch outlives a revocation

- **Found by** an independent test.
- **Symptom:** A Fetch with a wait of 15 s returned records that were appended up to 10 s after `user delete` or `user revoke`.
- **Cause:** Rights were checked only when the request arrived.
- **Fix:** The response checks the user and the right again for each partition that has records, and omits them otherwise. The
  next request gets the error.
- **Test:** `tests/process/security/test_waiting_fetch_after_revocation.py`.
- **Cost:** With access control, one more check of rights for each partition with records.
