# Bug 485: `node upgrade` ends a drain

- **Found by** an independent test.
- **Symptom:** a roll reaches a drained node before its machine is rebooted. A second member can then be drained too, and the two reboots leave no majority. No record is lost.
- **Cause:** the registration of any new process ends a drain, also that of a takeover, and `has_permit_ended` then releases the permit.
- **Fix:** a registration keeps the drain while the node holds the permit of an upgrade, which also covers the return after a failed takeover.
  When that permit ends, it becomes the drain permit of the process that then serves.
- **Cost:** a machine that reboots during such an upgrade stays drained until `node undrain` or its next restart.
- **Test:** `DrainedNode` in `tests/scenarios/roll_test.cpp`, which failed without the fix, and `tests/process/upgrades/test_upgrade_ends_drain.py` with a real takeover.
