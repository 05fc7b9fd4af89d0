# Bug 466: `node undrain` releases the permit of a running upgrade

- **Found by** a reading of the code, and reproduced by the test.
- **Symptom:** After `node undrain` or `rack undrain`, a node that was being upgraded held no permit, so a second member of its groups could get one.
- **Cause:** A node has one permit for drains and upgrades. An undrain released it whatever its purpose, and a drain overwrote that purpose.
- **Fix:** An undrain keeps a permit that names a build, and a drain of the same process shares it.
- **Test:** `tests/process/upgrades/test_undrain_releases_upgrade_permit.py`.
- **Cost:** The permit of a node that died in its upgrade now needs `upgrade resume` or `upgrade abort`.
