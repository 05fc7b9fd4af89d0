# Bug 4227: the rebuild of a control node stops after 256 replicas

- **Found by** an independent test.
- **Symptom:** 745 of 1,000 replicas waited for another `rereplication_delay`, without a warning.
- **Cause:** the expiry of the delay was soft state, and the control group's new epoch starts a new control primary.
- **Fix:** the expiry is stored in `lost_nodes`, as `cluster confirm-loss` does. Older releases read it in the same way.
- **Test:** `FailurePlacement.EvictionSurvivesAControlFailover`.
