# Bug 493: a simulated node does not boot after a change of `shard_count` (open)

- **Found by** the simulator, in seeds 6116564, 6180173, 5111588 and 5083593 at `a61dc20e`.
- **Symptom:** The boot cannot apply the shard count, and neither can its fallbacks. In three seeds the reason is `this build lacks format version 5`, and in
  the last one a lack of space.
- **Cause:** Not traced. It may be the simulator's, because [an older release refuses an interrupted change](../docs/disks.md#the-shard-count) on purpose.
- **Fix:** None was attempted.
- **Test:** None but the seeds.
