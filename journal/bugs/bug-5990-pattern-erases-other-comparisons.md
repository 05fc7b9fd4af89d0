# Bug 5990: a mirror's pattern erases the comparisons of another source's topics

Open.

- **Found by** an independent check of the fix for bug 1942, which introduced it.
- **Symptom:** Two mirrors with overlapping `--topic` patterns copy two sources into one target, and both exit with 0. `topic promote` then needs `--force` for the
  topics of the first. No record is lost.
- **Cause:** `invalidate_stored_lags` runs before the mirror reaches its source, so it selects the target's topics by the pattern alone.
- **Workaround:** Promote the topics of one source before mirroring the next, or use patterns that do not overlap.
- **Test:** `test_pattern_keeps_the_comparison_of_a_topic_from_another_source`.
