# Bug 535: the last survivor of a sealed partition was decommissioned without `--force` (partly open)

- **Found by** the `upkeep` tester.
- **Symptom:** two of three members returned with empty disks, and the stopped survivor was then removed without a refusal. It cannot boot afterwards, so no salvage can read it.
- **Cause:** `can_abandon_replica` took each member's node that is up for a survivor.
- **Fix:** a node that reports a waiting learner is none.
- **Test:** `tests/process/salvage/test_survivor_beside_empty_disks.py`.
- **Cost:** none.
- **What remains:** the first seconds after such a node's boot, before its report. The test showed that without its wait. The `probes` tester also showed
  that a lagging or restored member counts, since no log positions are compared; that is the expected failure, and no fix for it was tried.
