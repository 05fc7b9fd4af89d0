# Bug 249: an aborted upgrade ended a confirmed drain

- **Found by** an independent test.
- **Symptom:** After `upgrade abort`, a drained node that had not restarted lost its permit, and a second member of three was "safe to
  restart".
- **Cause:** A node has one permit for both purposes, and the withdrawal of a `node upgrade` released it.
- **Fix:** `permit.release` leaves a drained node its permit.
- **Test:** `tests/process/upgrades/test_aborted_upgrade_ends_drain.py`.
- **Cost:** None.
