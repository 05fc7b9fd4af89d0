# Bug 484: an unreadable checkpoint file stopped a node that was recovering from a restore

- **Found by** the simulator, in seed 2014762 at `356e3235`.
- **Symptom:** The node exited with `Input/output error` when one of its restored replicas became a new incarnation.
- **Cause:** The new incarnation took its state from memory, but read the annex from the checkpoint file. Any error of that open is fatal.
- **Fix:** The annex comes from memory too. The scrubber then rewrites a damaged file, as for any running replica.
- **Test:** `LifecycleScenario.ReincarnationDoesNotNeedAReadableCheckpoint`.
- **Cost:** None known.
