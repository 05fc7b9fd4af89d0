# Bug 512: after an accepted revert, 1.3.0 refuses a node that repaired a segment

- **Found by** an independent test.
- **Symptom:** a node lost the first compact segment after a revert from format 6 and repaired it. The revert to format 4
  succeeded, but the preflight of 1.3.0 failed with `has segment layout=3`.
- **Cause:** a missing file appears as a truncated predecessor, so the records were repaired into the compressed file. A revert
  checks only the replicated layouts.
- **Fix:** boot restores the boundary if the checkpoint lists a segment there and the predecessor has a newer layout. Splitting at
  the time of the repair was considered: a checkpoint in between would not list the new file, and the next boot would remove it.
- **Test:** `tests/process/upgrades/test_repair_blocks_rollback.py`.
- **Cost:** none. Checkpoints below format 4 list no segments, so the same case remains for a rollback to 1.0.0, as does a file
  that an older release has already extended.
