# Bug 5952: a drain hides a later crash of an upgraded node

- **Found by** an independent test, on real processes.
- **Symptom:** a canary was drained and undrained, and then crashed. The roll continued. A released permit, or a resume after the node was unreachable, had the same effect.
- **Cause:** each of them set `RollStep::is_restart_expected`, which only a new process cleared.
- **Fix:** a drain or a permit sets it only when the node is down or a new process registers. It is cleared when the same process returns from `down`.
- **Tests:** `CrashAfterUndrain`, `CrashAfterReleasedPermit` and `CrashAfterResumedPartition` of `FleetRollIncident`.
- **Rejected by reasoning:** clearing it at the end of the drain would also erase an announced SIGTERM, so an undrain before the new process registers would pause the roll.
- **Limit:** if the control primary changes just as an unreachable process returns, it has not seen the node down, and the node's next restart passes.
