# Bug 240: the mirror takes an earlier copy's header for its own

- **Found by** an independent test.
- **Symptom:** after a restore from a standby that uses `--renumber`, the mirror reported `has diverged` for equal logs.
- **Cause:** every last header `vrlog.source.offset` was taken for the mirror's own.
- **Fix:** the progress of [bug 136](bug-136-failback-omits-records.md) holds the first renumbered offset. If the source's progress shows
  that it is a plain copy of the target, the renumbering starts again at their common end.
- **Test:** `test_renumbering_continues_after_a_restore_from_the_copy` in `tests/process/mirror/test_mirror_progress.py`.
- **Cost:** none beyond that bug's.
