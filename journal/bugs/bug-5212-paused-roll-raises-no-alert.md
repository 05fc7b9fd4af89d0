# Bug 5212: `VrlogRollBlocked` never fired for a paused `upgrade start`

- **Found by** an independent test: a crash of the canary paused a roll, and the rules raised no alert in an hour of its metrics.
- **Cause:** The rule needed a node that waits for a permit, which only `node upgrade` does during a pause.
- **Fix:** It also fires for a pause while `vrlog_cluster_roll_nodes` is above 0.
- **Test:** The second case of `tests/process/status/upgrade_alert_test.yml`.
