# Bug 497: two unused directories got the same name

- **Found by** an independent test.
- **Symptom:** After a second restore over existing files across a change of `shard_count`, every boot exited with `rename .../16-0.unused-1: Directory not empty`.
- **Cause:** The change gave a stale `16-0` the free name `16-0.unused-1`, and then moved the `16-0.unused-1` of the first restore to the same name.
- **Fix:** A directory with a suffix whose name is taken gets another `.unused-N`. The directory of a replica has no suffix, and is not affected.
- **Cost:** None.
- **Test:** `tests/process/damage/test_unused_directory_collision.py`.
