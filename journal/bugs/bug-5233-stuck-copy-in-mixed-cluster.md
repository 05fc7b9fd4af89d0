# Bug 5233: beside a primary of 1.6.0, a copy to a nearly full node delays the retirement of every dead node

- **Status:** open. `test_copy_from_previous_release.py` is the expected failure.
- **Found by** an independent test of the fix of 4225, in a cluster that mixes the releases. A cluster of either release alone does not have it.
- **Cause:** `cancel_copies` sets `has_abandoned_move` while the targets still differ. A primary of 1.6.0 then starts no new epoch, so the flag stays, and `finish_decommissions` waits for it. Upgrading that primary ends the wait.
- **Proposed fix:** set the flag only if the group's primary runs a release that follows it.
