# Bug 485 (open): `node upgrade` ends a drain

- **Found by** the `rollback` tester.
- **Symptom:** a roll reaches a drained node before its machine is rebooted. A second member can then be drained too, and the two reboots leave no majority. No record is lost.
- **Cause:** the registration of any new process ends a drain, also that of a takeover, and `has_permit_ended` then releases the permit.
- **Not fixed:** there was no time for an attempt. The drain would have to pass to the new process, and to the old one after a failed takeover.
- **Test:** `tests/process/upgrades/test_upgrade_ends_drain.py`, an expected failure.
