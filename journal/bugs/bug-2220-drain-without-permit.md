# Bug 2220: the drain of a decommissioned node outlives its recommission

- **Found by** an independent test.
- **Symptom:** the node stayed draining without a permit, `node undrain` changed nothing, and the drains of two members of one group both completed.
- **Cause:** a decommissioned node gets no permit, but the drain set `is_draining`. Only the end of a permit cleared it.
- **Fix:** such a drain completes without a change. Where 1.6.0 has stored that state, a drain takes a permit, and `undrain` and `recommission` clear it.
- **Test:** `RestartSafety.DecommissionedNodeKeepsNoDrain` and `StoredDrainWithoutPermitTakesOneOrEnds`.
