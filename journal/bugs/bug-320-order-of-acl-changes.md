# Bug 320: an ACL request briefly grants what it denies

- **Found by** an independent test.
- **Symptom:** After a CreateAcls with a DENY of `payroll` and an ALLOW of `*`, the user read `payroll` in 10 of 10 runs. A crash of the node left the ALLOW
  without the DENY. DeleteAcls had the same gap.
- **Cause:** Each grant is its own commit, and they ran in the order of their patterns, so a broad ALLOW preceded its exceptions.
- **Fix:** All changes that reduce rights finish before any that extends them. Until then the rights are at most those from before the request, and afterwards at
  most those from after it. If a reduction is refused or fails, the extensions of that user and of `User:*` get its error. If it was for `User:*`, all do.
- **Test:** `tests/process/security/test_order_of_acl_changes.py`.
- **Cost:** Kafka would create a valid ALLOW beside an invalid DENY of the same user. Here it fails too.
